package dev.tercet.http;

import dev.tercet.api.Ingest;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;

/** Batches in, and what became of them. */
final class IngestEndpoints {
    static final String EDGES = "/v1/edges";
    /** What a request costs before its first record. It also bounds how many are in flight. */
    private static final long REQUEST_BYTES = 32 << 10;
    /** Reading a smaller body costs no more than asking whether it is wanted. */
    private static final long SMALL_BODY_BYTES = 32 << 10;

    private record Saved(long stamp) {}

    private final Ingest ingest;
    private final Metrics metrics;
    private final Quota memory;
    private final Quota lookUps;

    IngestEndpoints(Ingest ingest, Metrics metrics, Limits limits) {
        this.ingest = ingest;
        this.metrics = metrics;
        this.memory = metrics.quota("batches", limits.batchBytes());
        this.lookUps = metrics.quota("look-ups", limits.questions());
    }

    List<Route> routes() {
        return List.of(
                Route.post(EDGES, exchange -> exchange.reply(save(exchange)), Role.INGEST),
                Route.get(
                        "/v1/batches/{site}/{producer}/{sequence}",
                        exchange -> exchange.reply(lookUp(exchange)),
                        Role.INGEST,
                        Role.ANALYST));
    }

    private Ingest.Receipt save(Exchange exchange) {
        Parameters given = exchange.parameters();
        String producer = given.has("producer") ? given.name("producer") : null;
        long sequence = producer != null || given.has("sequence") ? sequence(given) : 0;
        Format format = format(exchange);
        if (exchange.body().announcedBytes() > SMALL_BODY_BYTES) {
            ingest.checkRoom(producer, sequence);
        }
        try (Quota.Share share = memory.take(exchange.holder().id(), REQUEST_BYTES)) {
            Edges records = format.read(exchange.body(), share::take);
            exchange.mayBeSaved(true);
            try {
                Ingest.Receipt receipt = ingest.save(new Ingest.Batch(producer, sequence, records));
                metrics.acknowledged(receipt.records());
                return receipt;
            } catch (TercetException e) {
                exchange.mayBeSaved(e.code().mayHaveLanded());
                throw e;
            }
        }
    }

    /** Overload is what leaves batches in doubt, so look-ups have room of their own. The contract gives them no 429. */
    private Saved lookUp(Exchange exchange) {
        Parameters given = exchange.parameters();
        try (Quota.Share _ = lookUps.take(exchange.holder().id(), 1)) {
            return new Saved(ingest.stampOf(given.name("site"), given.name("producer"), sequence(given)));
        } catch (TercetException e) {
            throw e.code() == ErrorCode.BUFFERS_FULL ? new TercetException(ErrorCode.NOT_READY, e.getMessage()) : e;
        }
    }

    private static long sequence(Parameters given) {
        return given.integer("sequence", 0, Long.MAX_VALUE);
    }

    private static Format format(Exchange exchange) {
        String encoding = exchange.header("Content-Encoding");
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            throw Parameters.bad("a batch cannot have a Content-Encoding");
        }
        Format format = Format.of(exchange.header("Content-Type"));
        if (format == Format.BINARY
                && exchange.body().announcedBytes() > (long) Records.RECORD_BYTES * Ingest.MAX_RECORDS) {
            throw Records.tooMany();
        }
        return format;
    }
}
