package dev.tercet.http;

import dev.tercet.api.BinaryRecords;
import dev.tercet.api.Ingest;
import dev.tercet.api.Offsets;
import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.HeapBudget;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Saves batches, and looks up whether one was saved. */
final class IngestEndpoints {
    static final String EDGES = "/v1/edges";
    /** The memory that a request is charged before its first record. This also bounds the requests in flight. */
    private static final long REQUEST_BYTES = 32 << 10;
    /** A larger body is read only after checking that there is room for it. For a smaller one, the check saves nothing. */
    private static final long SMALL_BODY_BYTES = 32 << 10;

    /** That of the binary format. Text takes more, and a compressed body less. */
    private static final long USUAL_RECORD_BYTES = 2 * Long.BYTES;

    /** A false date could hide a ring, so an ordinary producer's calls may be only this much older than their stamp. */
    private static final long ORDINARY_DELAY_MILLIS = 300_000;

    /** A producer's name that begins so goes on with a token's name, and only tokens of that name may send under it. */
    private static final String OWNED = "token:";

    private static final long MINUTE_MILLIS = 60_000;

    /** A time in seconds has this many digits from 2001 to 2286. */
    private static final int DIGITS_OF_SECONDS = 10;

    /** Each may hold tens of thousands of offsets, in several megabytes. */
    private static final int OFFSET_LOOK_UPS = 8;

    private final Ingest ingest;
    private final IngestQuota quota;
    private final AuditCounts audit;
    private final Metrics metrics;
    private final Quota memory;
    private final Quota lookUps;
    private final Quota offsetLookUps;

    IngestEndpoints(Ingest ingest, IngestQuota quota, AuditCounts audit, Metrics metrics, Limits limits) {
        this.ingest = ingest;
        this.quota = quota;
        this.audit = audit;
        this.metrics = metrics;
        this.memory = metrics.quota("batches", limits.batchBytes(), HeapBudget.Use.BATCHES);
        this.lookUps = metrics.quota("batch look-ups", limits.questions());
        this.offsetLookUps = metrics.quota("offset look-ups", OFFSET_LOOK_UPS);
    }

    List<Route> routes() {
        return List.of(
                Route.post(EDGES, exchange -> exchange.reply(save(exchange)), Role.INGEST, Role.BACKFILL)
                        .taking("producer", "sequence", "not_after", "called_at", "backfill", "offsets", "runs")
                        .reading(Body.MAX_BYTES)
                        .withOwnQuota(),
                Route.get("/v1/offsets/{topic}", this::offsets, Role.INGEST, Role.BACKFILL)
                        .withOwnQuota(),
                Route.get(
                                "/v1/batches/{site}/{producer}/{sequence}",
                                this::lookUp,
                                Role.INGEST,
                                Role.BACKFILL,
                                Role.ANALYST)
                        .withOwnQuota(),
                Route.get("/v1/batches-after/{stamp}", this::laterBatches),
                Route.get("/v1/batches-through/{stamp}/{page}", this::savedBatches));
    }

    private void offsets(Exchange exchange) throws IOException {
        String topic = exchange.parameters().name("topic");
        try (Quota.Share _ = offsetLookUps.take(exchange.token().id(), 1)) {
            exchange.reply(ingest.offsetsIn(topic, exchange.token().name()));
        }
    }

    private void savedBatches(Exchange exchange) throws IOException {
        long stamp = exchange.parameters().integer("stamp", 0, Long.MAX_VALUE);
        int page = (int) exchange.parameters().integer("page", 0, Integer.MAX_VALUE);
        exchange.reply(ingest.savedThrough(stamp, page));
    }

    private void laterBatches(Exchange exchange) throws IOException {
        long stamp = exchange.parameters().integer("stamp", 0, Long.MAX_VALUE);
        exchange.reply(new Ingest.LaterBatches(ingest.mayHaveSavedAfter(stamp)));
    }

    private Ingest.Receipt save(Exchange exchange) {
        Parameters given = exchange.parameters();
        String producer = given.has("producer") ? given.name("producer") : null;
        long sequence = producer != null || given.has("sequence") ? sequence(given) : 0;
        requireOwn(producer, exchange.token());
        long notAfter = given.has("not_after") ? given.integer("not_after", 0, Long.MAX_VALUE) : Ingest.ANY_TIME;
        boolean isBackfill = given.flag("backfill");
        if (isBackfill && exchange.token().role() == Role.INGEST) {
            throw new TercetException(
                    ErrorCode.FORBIDDEN, "a backfill needs a token with the role backfill or operator");
        }
        long calledAt = given.millis("called_at", isBackfill ? 0 : Ingest.ANY_TIME);
        requireMillis(calledAt);
        boolean movesOffsets = given.flag("offsets");
        if (movesOffsets && producer != null) {
            throw Parameters.bad("a batch that moves offsets is known by those, and takes no producer");
        }
        Format format = format(exchange);
        long checkNanos = System.nanoTime();
        // Its lane is not known before its first line is read.
        if (!movesOffsets && exchange.body().announcedBytes() > SMALL_BODY_BYTES) {
            ingest.checkRoom(producer, sequence, exchange.body().announcedBytes() / USUAL_RECORD_BYTES);
        }
        long checkedInNanos = System.nanoTime() - checkNanos;
        try (Quota.Share share = memory.take(exchange.token().id(), REQUEST_BYTES)) {
            boolean hasHead = given.flag("runs") || movesOffsets;
            InputStream body = hasHead ? new BufferedInputStream(exchange.body()) : exchange.body();
            Offsets.Head head = hasHead
                    ? OffsetHeads.read(body, movesOffsets, share::take)
                            .ownedBy(exchange.token().name())
                    : null;
            Ingest.Batch batch = new Ingest.Batch(
                    producer,
                    sequence,
                    format.read(body, share::take),
                    exchange.token().id(),
                    notAfter,
                    calledAt,
                    isBackfill,
                    head);
            runsOf(batch).forEach(run -> requireMillis(run.calledAt()));
            if (runsOf(batch).stream().mapToLong(Offsets.Run::records).sum()
                    > batch.records().size()) {
                throw Parameters.bad("the runs have more records than the batch");
            }
            long readNanos = System.nanoTime();
            LongSupplier spentMillis = () -> (checkedInNanos + System.nanoTime() - readNanos) / 1_000_000;
            // After a pause, this node reads batches that their producers have given up and looked up since.
            if (producer != null && !exchange.isClientSurelyWaiting()) {
                throw new TercetException(
                        ErrorCode.BAD_REQUEST,
                        "a named batch is saved only if its connection stays open for the reply, and no other request"
                                + " is sent on it before then");
            }
            Ingest.Receipt receipt = save(exchange, batch, spentMillis);
            if (isBackfill) {
                audit.backfilled(exchange.token(), exchange.client(), receipt.records());
            }
            return receipt;
        }
    }

    private static void requireOwn(@Nullable String producer, Token token) {
        String own = OWNED + token.name() + ":";
        if (producer != null && producer.startsWith(OWNED) && !producer.startsWith(own)) {
            throw new TercetException(
                    ErrorCode.FORBIDDEN,
                    "this producer's name belongs to another token; those of this one begin with " + own);
        }
    }

    private static void requireMillis(long calledAt) {
        if (Long.toString(calledAt).length() == DIGITS_OF_SECONDS) {
            throw Parameters.bad("called_at is in milliseconds since 1970, and this one is in seconds");
        }
    }

    private static List<Offsets.Run> runsOf(Ingest.Batch batch) {
        Offsets.Head head = batch.head();
        return head == null ? List.of() : head.runs();
    }

    /** @param spentMillis of the one deadline that everything but the batch's reading shares */
    private Ingest.Receipt save(Exchange exchange, Ingest.Batch batch, LongSupplier spentMillis) {
        int charged = charge(exchange.token(), batch, spentMillis);
        exchange.mayBeSaved(true);
        try {
            Ingest.Receipt receipt = saveAs(exchange.token().role(), batch, spentMillis);
            metrics.acknowledged(receipt.records());
            return receipt;
        } catch (TercetException e) {
            exchange.mayBeSaved(e.code().mayHaveLanded());
            throw e;
        } finally {
            if (exchange.mayBeSaved()) {
                audit.ingested(
                        exchange.token(), exchange.client(), batch.records().size());
            } else if (charged > 0) {
                quota.giveBack(exchange.token(), charged, spentMillis.getAsLong());
            }
        }
    }

    /**
     * The lane judges how old the calls are, by the stamp that it would give. So this node's clock does not matter, and a
     * batch that is already saved gets its stamp however late it is sent again.
     */
    private Ingest.Receipt saveAs(Role role, Ingest.Batch batch, LongSupplier spentMillis) {
        long earliest = runsOf(batch).stream().mapToLong(Offsets.Run::calledAt).reduce(batch.calledAt(), Math::min);
        // Clients that gather calls by their minutes give a minute's start, which stands for all of it.
        long latestCall = earliest + (earliest % MINUTE_MILLIS == 0 ? MINUTE_MILLIS - 1 : 0);
        if (role != Role.INGEST || latestCall >= batch.notAfter() - ORDINARY_DELAY_MILLIS) {
            return ingest.save(batch, spentMillis);
        }
        try {
            return ingest.save(batch.withNotAfter(latestCall + ORDINARY_DELAY_MILLIS), spentMillis);
        } catch (TercetException e) {
            throw e.code() != ErrorCode.TOO_LATE
                    ? e
                    : new TercetException(
                            ErrorCode.FORBIDDEN,
                            "called_at is in milliseconds since 1970. One that is over five minutes ago needs a token with the role backfill or operator");
        }
    }

    /** Returns what it took from the token's quota. A batch that is already saved gets its stamp even without quota. */
    private int charge(Token token, Ingest.Batch batch, LongSupplier spentMillis) {
        try {
            quota.take(token, batch.records().size());
            return batch.records().size();
        } catch (TercetException refusal) {
            if (isResend(batch, spentMillis.getAsLong())) {
                return 0;
            }
            throw refusal;
        }
    }

    private boolean isResend(Ingest.Batch batch, long spentMillis) {
        try {
            return ingest.isResend(batch, spentMillis);
        } catch (TercetException unknown) {
            return false;
        }
    }

    private void lookUp(Exchange exchange) throws IOException {
        Parameters given = exchange.parameters();
        String site = given.name("site");
        String producer = given.name("producer");
        long sequence = sequence(given);
        Ingest.Finding finding = find(exchange.token(), site, producer, sequence);
        switch (finding.fate()) {
            case Ingest.Saved saved -> exchange.reply(saved);
            case Ingest.Unsaved(long through) -> {
                OptionalLong unlisted = finding.unlistedThrough();
                exchange.fail(
                        unlisted.isPresent()
                                ? Problem.doubt(through, unlisted.getAsLong())
                                : Problem.denial(Ingest.denial(site, producer, sequence), through));
            }
        }
    }

    /** Overload is what leaves outcomes unknown, so look-ups have their own quota. Their replies are 200, 404, 410 or 503. */
    private Ingest.Finding find(Token token, String site, String producer, long sequence) {
        try (Quota.Share _ = lookUps.take(token.id(), 1)) {
            return ingest.find(site, producer, sequence);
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
                && exchange.body().announcedBytes() > (long) BinaryRecords.RECORD_BYTES * Ingest.MAX_RECORDS) {
            throw Records.tooMany();
        }
        return format;
    }
}
