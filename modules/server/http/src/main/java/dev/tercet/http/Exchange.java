package dev.tercet.http;

import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;

/** One request and its reply, on one thread. Writes block, and throw once the client has gone. */
final class Exchange {
    static final String JSON = "application/json";
    private static final long DAY_S = 86_400;

    private final Request request;
    private final Response response;
    private final Body body;
    private Parameters parameters;
    private Token token;
    private boolean mayBeSaved;

    Exchange(Request request, Response response, Body body) {
        this.request = request;
        this.response = response;
        this.body = body;
    }

    void identify(Token caller) {
        token = caller;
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

    /** Still percent-encoded. */
    String path() {
        return Objects.requireNonNullElse(request.getHttpURI().getPath(), "");
    }

    String client() {
        return Request.getRemoteAddr(request);
    }

    String header(String name) {
        return request.getHeaders().get(name);
    }

    /** Null until a token with a good signature has been seen. */
    Token token() {
        return token;
    }

    Parameters parameters() {
        return parameters;
    }

    Body body() {
        return body;
    }

    /** Whether a failure from now on leaves the batch in doubt. */
    void mayBeSaved(boolean may) {
        mayBeSaved = may;
    }

    boolean mayBeSaved() {
        return mayBeSaved;
    }

    void setHeader(String name, String value) {
        response.getHeaders().put(name, value);
    }

    void reply(Object json) throws IOException {
        reply(JSON, Json.write(json));
    }

    void reply(String mediaType, byte[] bytes) throws IOException {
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
        reply(Problem.MEDIA_TYPE, Json.write(problem));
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
