package dev.tercet.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks one node, once, and adds nothing to the question: for load drivers and checkers, which must see what the cluster
 * itself says. Applications want {@link TercetClient}. Thread-safe.
 *
 * <p>A question without an answer throws a TercetException with the node's code, or NO_REPLY.
 */
public final class NodeClient extends Requests {
    static final Duration SEND_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(60);
    /** On top of the time that the node may spend waiting for a watermark. */
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(4);

    private final Transport transport;
    private final URI url;
    private final @Nullable String site;
    private final boolean isBackfill;
    private final LongSupplier callTimes;
    private final PauseDetector pauses;
    private final List<PauseDetector> others;

    /** @param site null if not known */
    public NodeClient(Transport transport, URI url, @Nullable String site) {
        this(transport, url, site, false, () -> Ingest.ANY_TIME);
    }

    private NodeClient(
            Transport transport, URI url, @Nullable String site, boolean isBackfill, LongSupplier callTimes) {
        this.callTimes = callTimes;
        this.isBackfill = isBackfill;
        this.transport = transport;
        this.url = url;
        this.site = site;
        this.pauses = new PauseDetector(transport, url);
        this.others = List.of();
    }

    private NodeClient(NodeClient node, List<PauseDetector> others) {
        this.callTimes = node.callTimes;
        this.isBackfill = node.isBackfill;
        this.transport = node.transport;
        this.url = node.url;
        this.site = node.site;
        this.pauses = node.pauses;
        this.others = others;
    }

    /**
     * The same node, for requests that can be repeated at another of these. They leave it once it has been silent for
     * under a second while one of the next two answers. A change still waits for longer, since leaving puts it in doubt.
     */
    public NodeClient among(List<NodeClient> nodes) {
        int place = nodes.indexOf(this);
        return new NodeClient(
                this,
                IntStream.range(1, Math.min(3, nodes.size()))
                        .mapToObj(step -> nodes.get((place + step) % nodes.size()).pauses)
                        .toList());
    }

    NodeClient forBackfill() {
        return new NodeClient(transport, url, site, true, callTimes);
    }

    /** The same node, for a sender whose calls were made at the stamps that this clock shows. */
    public NodeClient datedBy(LongSupplier clock) {
        return new NodeClient(transport, url, site, isBackfill, clock);
    }

    public URI url() {
        return url;
    }

    public @Nullable String site() {
        return site;
    }

    /** The records as {@code application/octet-stream}. */
    public static byte[] pack(Edges records) {
        ByteBuffer out = ByteBuffer.allocate(2 * Long.BYTES * records.size()).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < records.size(); i++) {
            out.putLong(records.first(i)).putLong(records.second(i));
        }
        return out.array();
    }

    /**
     * Gives up on a paused node within 5 s, and sends it nothing more until it answers again.
     *
     * @param producer null for a batch that is simply saved
     */
    public Attempt send(@Nullable String producer, long sequence, byte[] packed) {
        return send(producer, sequence, packed, Ingest.ANY_TIME);
    }

    /** The same, but the batch is refused with TOO_LATE rather than stamped later than {@code notAfter}. */
    public Attempt send(@Nullable String producer, long sequence, byte[] packed, long notAfter) {
        return send(producer, sequence, packed, notAfter, callTimes.getAsLong());
    }

    Attempt send(@Nullable String producer, long sequence, byte[] packed, long notAfter, long calledAt) {
        String date = calledAt == Ingest.ANY_TIME ? "" : "&called_at=" + calledAt;
        return send(naming(producer, sequence) + date, packed, notAfter);
    }

    static String naming(@Nullable String producer, long sequence) {
        return producer == null ? "" : "&producer=" + encoded(producer) + "&sequence=" + sequence;
    }

    /** @param described the parameters that say what the batch is, each after an ampersand */
    Attempt send(String described, byte[] body, long notAfter) {
        if (pauses.isPaused()) {
            return new Attempt.Refused(0, ErrorCode.NO_REPLY, url + " seems to be paused", Duration.ZERO);
        }
        String parameters = described
                + (isBackfill ? "&backfill=true" : "")
                + (notAfter == Ingest.ANY_TIME ? "" : "&not_after=" + notAfter);
        HttpRequest.Builder request = request("/v1/edges" + parameters.replaceFirst("&", "?"), SEND_TIMEOUT)
                .header("Content-Type", "application/octet-stream")
                .POST(BodyPublishers.ofByteArray(body));
        try {
            return outcome(whileLive(transport.sendAsync(request, BodyHandlers.ofByteArray())));
        } catch (ConnectException | HttpConnectTimeoutException e) {
            return new Attempt.Refused(0, ErrorCode.NO_REPLY, describe(e), Duration.ZERO);
        } catch (IOException e) {
            return new Attempt.Unknown(describe(e));
        }
    }

    private Attempt outcome(HttpResponse<byte[]> reply) throws IOException {
        int status = reply.statusCode();
        if (status == 200) {
            Attempt.Acknowledged saved = Json.MAPPER.readValue(reply.body(), Attempt.Acknowledged.class);
            return saved != null && saved.stamp() > 0
                    ? saved
                    : new Attempt.Unknown(url + " replied without a stamp, so it is not a Tercet node");
        }
        Problem problem = Problem.parse(status, reply.body());
        if (!"refused".equals(problem.outcome())) {
            return new Attempt.Unknown(problem.detail());
        }
        long retryAfterS = reply.headers()
                .firstValue("Retry-After")
                .filter(seconds -> seconds.matches("\\d{1,6}"))
                .map(Long::parseLong)
                .orElse(0L);
        return new Attempt.Refused(
                status, problem.errorCode(status), problem.detail(), Duration.ofSeconds(retryAfterS));
    }

    @Override
    public Ingest.Fate lookUp(String site, String producer, long sequence, long firstSent) {
        String target = "/v1/batches/" + encoded(site) + "/" + encoded(producer) + "/" + sequence;
        HttpResponse<byte[]> reply = replyTo(request(target, REPLY_TIMEOUT.plusMillis(Moment.DEFAULT_TIMEOUT_MS)));
        if (reply.statusCode() == 404 || reply.statusCode() == 410) {
            Problem problem = Problem.parse(reply.statusCode(), reply.body());
            // A reply without this field, such as a proxy's or that for an unknown site, says nothing about the batch.
            if (problem.through() != null && firstSent > Objects.requireNonNullElse(problem.unlistedThrough(), -1L)) {
                return new Ingest.Unsaved(problem.through());
            }
        }
        Ingest.Saved saved = parse(bodyOf(reply), Ingest.Saved.class);
        if (saved.stamp() == 0) {
            throw notANode();
        }
        return saved;
    }

    /** In Prometheus's text format. */
    public String metrics() {
        return new String(exchange(request("/metrics", REPLY_TIMEOUT)), StandardCharsets.UTF_8);
    }

    /** Another node, reached in the same way. */
    public NodeClient at(String host, int port) {
        String name = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
        return new NodeClient(transport, URI.create(url.getScheme() + "://" + name + ":" + port), null);
    }

    public boolean isLive() {
        return probe("/livez");
    }

    /** Whether the node has joined the cluster and caught up. */
    public boolean isReady() {
        return probe("/readyz");
    }

    private boolean probe(String target) {
        try {
            exchange(request(target, REPLY_TIMEOUT));
            return true;
        } catch (TercetException e) {
            return false;
        }
    }

    @Override
    <T> T ask(String target, Moment moment, Class<T> type, ToLongFunction<T> watermark) {
        String parameters = (moment.local() ? "&consistency=local" : "")
                + (moment.minWatermark() > 0 ? "&min_watermark=" + moment.minWatermark() : "")
                + (moment.at() != null ? "&at=" + moment.at() : "")
                + (moment.timeoutMs() != Moment.DEFAULT_TIMEOUT_MS ? "&timeout_ms=" + moment.timeoutMs() : "");
        String whole = target + (target.contains("?") ? parameters : parameters.replaceFirst("&", "?"));
        byte[] reply = exchange(request(whole, REPLY_TIMEOUT.plusMillis(moment.timeoutMs())));
        T answer = parse(reply, type);
        // A field that is missing reads as 0.
        if (watermark.applyAsLong(answer) == 0 && !parse(reply, JsonNode.class).has("watermark")) {
            throw notANode();
        }
        return answer;
    }

    @Override
    <T> T get(String target, Class<T> type) {
        return parse(exchange(request(target, REPLY_TIMEOUT.plusMillis(Moment.DEFAULT_TIMEOUT_MS))), type);
    }

    @Override
    byte[] change(String method, String target, byte[] json) {
        requireLive();
        return sendChange(method, target, json);
    }

    /** Call {@link #requireLive} first. */
    byte[] sendChange(String method, String target, byte[] json) {
        return new NodeClient(this, List.of())
                .exchange(request(target, OPERATION_TIMEOUT)
                        .header("Content-Type", "application/json")
                        .method(method, BodyPublishers.ofByteArray(json)));
    }

    /** Whether it has been found silent, and has not answered since. */
    public boolean isPaused() {
        return pauses.isPaused();
    }

    /** Begins to find out whether it {@link #isPaused}. */
    void probe() {
        pauses.probe();
    }

    /** Any server may say 200 to a change, and a paused node would carry it out whenever it woke. */
    void requireLive() {
        byte[] reply = exchange(request("/livez", PauseDetector.PROBE_TIMEOUT));
        if (!parse(reply, JsonNode.class).path("live").asBoolean()) {
            throw notANode();
        }
    }

    private TercetException notANode() {
        return new TercetException(ErrorCode.NO_REPLY, url + " does not reply as a Tercet node does");
    }

    /** @param lastEventId 0 to start at the present */
    InputStream events(List<Long> numbers, long lastEventId, long minWatermark, boolean local) throws IOException {
        String parameters = (numbers.isEmpty() ? "" : "&numbers=" + joined(numbers))
                + (minWatermark > lastEventId ? "&min_watermark=" + minWatermark : "")
                + (local ? "&consistency=local" : "");
        HttpRequest.Builder request = request(
                        "/v1/watch" + parameters.replaceFirst("&", "?"),
                        REPLY_TIMEOUT.plusMillis(Moment.DEFAULT_TIMEOUT_MS))
                .header("Accept", "text/event-stream");
        if (lastEventId > 0) {
            request.header("Last-Event-ID", Long.toString(lastEventId));
        }
        HttpResponse<InputStream> reply = whileLive(transport.sendAsync(request, BodyHandlers.ofInputStream()));
        if (reply.statusCode() == 200) {
            return reply.body();
        }
        try (InputStream body = reply.body()) {
            throw Problem.exception(reply.statusCode(), body.readAllBytes());
        }
    }

    /** Waits for something from the node, but gives up within 5 s if the node is paused. */
    <T> T whileLive(CompletableFuture<T> awaited) throws IOException {
        return pauses.await(awaited, others);
    }

    private HttpRequest.Builder request(String target, Duration timeout) {
        return HttpRequest.newBuilder(url.resolve(target)).timeout(timeout);
    }

    private byte[] exchange(HttpRequest.Builder request) {
        return bodyOf(replyTo(request));
    }

    private static byte[] bodyOf(HttpResponse<byte[]> reply) {
        if (reply.statusCode() / 100 != 2) {
            throw Problem.exception(reply.statusCode(), reply.body());
        }
        return reply.body();
    }

    private HttpResponse<byte[]> replyTo(HttpRequest.Builder request) {
        try {
            return whileLive(transport.sendAsync(request, BodyHandlers.ofByteArray()));
        } catch (IOException e) {
            throw new TercetException(ErrorCode.NO_REPLY, describe(e));
        }
    }

    private <T> T parse(byte[] json, Class<T> type) {
        try {
            T value = Json.MAPPER.readValue(json, type);
            if (value == null) {
                throw notANode();
            }
            return value;
        } catch (IOException e) {
            throw new TercetException(ErrorCode.NO_REPLY, url + " sent a reply that cannot be read: " + e.getMessage());
        }
    }

    String describe(IOException e) {
        return e instanceof ConnectException
                ? "cannot connect to " + url
                : "no reply from " + url + ": " + e.getMessage();
    }
}
