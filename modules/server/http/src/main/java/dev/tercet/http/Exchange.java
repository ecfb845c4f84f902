package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** One request and its reply, on one thread. Writes block, and throw once the client has gone. */
final class Exchange implements AutoCloseable {
    static final String JSON = "application/json";
    private static final long DAY_S = 86_400;

    /** A shorter reply is covered by its connection's share of the heap. */
    private static final int SMALL_REPLY_BYTES = 16 << 10;

    /** The objects that a reply was made of are held beside its text. */
    private static final int HEAP_PER_REPLY_BYTE = 2;

    /** HTTP asks servers to ignore an empty line before a request, which some clients send after a body. */
    private static final int STRAY_LINE_END_BYTES = 16;

    /**
     * What all requests share.
     *
     * @param bodies for those that are parsed whole
     * @param replies for the answers that clients have yet to read
     */
    record Heap(Quota bodies, Quota replies, RepliesToStrangers repliesToStrangers) {}

    private final Request request;
    private final Response response;
    private final Body body;
    private final Heap heap;
    private Quota.@Nullable Share parsedBody;
    private Runnable stillAllowed = () -> {};
    private Parameters parameters = new Parameters(Map.of(), new Fields(true));
    private @Nullable Token token;
    private boolean mayBeSaved;

    Exchange(Request request, Response response, Body body, Heap heap) {
        this.request = request;
        this.response = response;
        this.body = body;
        this.heap = heap;
    }

    void identify(Token caller) {
        token = caller;
    }

    /** Repeats the check as the body arrives and before a question is answered, so that a revocation ends the request. */
    void keepChecking(Runnable check) {
        stillAllowed = check;
        body.checkAfterEachRead(check);
    }

    /** For a request that has waited since its last check. */
    void requireStillAllowed() {
        stillAllowed.run();
    }

    void readParameters(Map<String, String> pathValues) {
        try {
            parameters = new Parameters(pathValues, Request.extractQueryParameters(request, StandardCharsets.UTF_8));
        } catch (RuntimeException e) {
            throw Parameters.bad("the query is not percent-encoded UTF-8");
        }
    }

    String method() {
        return request.getMethod();
    }

    /** The path as it was sent, still percent-encoded. */
    String path() {
        return Objects.requireNonNullElse(request.getHttpURI().getPath(), "");
    }

    String client() {
        return Request.getRemoteAddr(request);
    }

    @Nullable
    String header(String name) {
        return request.getHeaders().get(name);
    }

    /** Null on a route that needs no token, and if the caller has none with a good signature. */
    @Nullable
    Token tokenIfKnown() {
        return token;
    }

    /** The caller's token, on a route that needs one. */
    Token token() {
        return Objects.requireNonNull(token);
    }

    Parameters parameters() {
        return parameters;
    }

    /** For an endpoint that reserves the heap itself, as it reads. */
    Body body() {
        return body;
    }

    /** The whole body, with room to parse it until the request ends. Fails with TOO_LARGE or BUFFERS_FULL. */
    byte[] json() throws IOException {
        parsedBody = heap.bodies.take(holder(), 0);
        return WholeBody.readJson(body, parsedBody::take);
    }

    /** The same for the file of a list. */
    byte[] file() throws IOException {
        parsedBody = heap.bodies.take(holder(), 0);
        return WholeBody.readFile(body, parsedBody::take);
    }

    /** Callers without a token count as one. */
    private String holder() {
        return token == null ? RepliesToStrangers.HOLDER : token.id();
    }

    @Override
    public void close() {
        if (parsedBody != null) {
            parsedBody.close();
        }
    }

    /** Says whether the outcome of the batch is unknown, if the request fails from now on. */
    void mayBeSaved(boolean may) {
        mayBeSaved = may;
    }

    boolean mayBeSaved() {
        return mayBeSaved;
    }

    boolean hasClientGone() {
        return body.hasEnded() && readAhead() < 0;
    }

    /** Unread bytes hide the end of a connection, so a client that has sent more may have gone as well. */
    boolean isClientSurelyWaiting() {
        return body.hasEnded() && readAhead() == 0;
    }

    /**
     * Returns -1 at the end of the connection, 0 if nothing but line ends has come, and 1 if it has taken a byte of a
     * request that was sent ahead. Once it has taken any byte, the connection ends after this reply, which tells the
     * client to send such a request again. The body must have ended, or the byte would be missing from it.
     */
    private int readAhead() {
        EndPoint connection = request.getConnectionMetaData().getConnection().getEndPoint();
        try {
            for (int skipped = 0; ; skipped++) {
                ByteBuffer next = BufferUtil.allocate(1);
                int bytes = connection.fill(next);
                if (bytes <= 0) {
                    return bytes;
                }
                // Even a line end may belong to a request whose start has been read already.
                response.getHeaders().put(HttpHeader.CONNECTION, "close");
                if (skipped == STRAY_LINE_END_BYTES || (next.get(0) != '\r' && next.get(0) != '\n')) {
                    return 1;
                }
            }
        } catch (IOException reset) {
            return -1;
        }
    }

    void setHeader(String name, String value) {
        response.getHeaders().put(name, value);
    }

    /**
     * The answer to a question may still be refused here. The reply to a change never is, since the change is made, and
     * nor is an operator's. Without room for its text, such a reply is written while it is made.
     */
    void reply(Object json) throws IOException {
        boolean isQuestion = method().equals("GET");
        if (isQuestion) {
            stillAllowed.run();
        }
        try (Quota.Share share = heap.replies.take(holder(), 0)) {
            ReplyText text = new ReplyText(
                    length -> share.growTo(length < SMALL_REPLY_BYTES ? 0 : HEAP_PER_REPLY_BYTE * length),
                    share::close);
            Json.MAPPER.writeValue(text, json);
            TercetException refusal = text.refusal();
            if (refusal != null && isQuestion && (token == null || token.role() != Role.OPERATOR)) {
                throw refusal;
            }
            begin(JSON);
            response.getHeaders().put(HttpHeader.CONTENT_LENGTH, text.length());
            if (refusal != null) {
                Json.MAPPER.writeValue(Content.Sink.asOutputStream(response), json);
                return;
            }
            for (Iterator<ByteBuffer> pieces = text.pieces().iterator(); pieces.hasNext(); ) {
                ByteBuffer piece = pieces.next();
                Content.Sink.write(response, !pieces.hasNext(), piece);
            }
        }
    }

    /** For a route that needs no token. */
    void replyToStranger(String mediaType, byte[] bytes) throws IOException {
        if (bytes.length < SMALL_REPLY_BYTES) {
            send(mediaType, bytes);
            return;
        }
        EndPoint connection = request.getConnectionMetaData().getConnection().getEndPoint();
        Runnable cutOff = () -> connection.close(new IOException("the reply was not read in time"));
        long heapBytes = (long) HEAP_PER_REPLY_BYTE * bytes.length;
        try (RepliesToStrangers.Unread _ = heap.repliesToStrangers.begin(client(), heapBytes, cutOff)) {
            send(mediaType, bytes);
        }
    }

    private void send(String mediaType, byte[] bytes) throws IOException {
        begin(mediaType);
        Content.Sink.write(response, true, ByteBuffer.wrap(bytes));
    }

    void fail(Problem problem) throws IOException {
        response.setStatus(problem.status());
        if (problem.code().equals(ErrorCode.QUOTA_EXCEEDED.id())) {
            // Daily quotas start again at midnight UTC.
            setHeader("Retry-After", Long.toString(DAY_S - Instant.now().getEpochSecond() % DAY_S));
        } else if (problem.status() == 429 || problem.status() == 503) {
            setHeader("Retry-After", "1");
        } else if (problem.status() == 401) {
            setHeader("WWW-Authenticate", "Bearer realm=\"tercet\"");
        }
        send(Problem.MEDIA_TYPE, Json.write(problem));
    }

    /** Starts a reply of unknown length. Each write is sent at once. */
    OutputStream stream(String mediaType) {
        begin(mediaType);
        return Content.Sink.asOutputStream(response);
    }

    private void begin(String mediaType) {
        if (!body.discard()) {
            response.getHeaders().put(HttpHeader.CONNECTION, "close");
        }
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, mediaType);
    }
}
