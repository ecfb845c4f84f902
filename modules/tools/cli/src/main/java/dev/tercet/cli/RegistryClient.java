package dev.tercet.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to a schema registry, and waits out its passing errors. */
final class RegistryClient {
    interface Sleeper {
        void sleep(Duration time) throws InterruptedException;
    }

    /** @param body a missing node unless it is JSON */
    record Reply(int status, JsonNode body) {}

    private static final Logger LOG = LoggerFactory.getLogger(RegistryClient.class);
    private static final Pattern IN_CONTEXT = Pattern.compile("(.*)/contexts/:?\\.?([^/:]*):?");

    // The pauses add up to 32 s. With every timeout they stay below the five minutes that Kafka allows between polls.
    private static final int ATTEMPTS = 8;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(250);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(20);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final HttpClient http = HttpClient.newBuilder()
            .connectTimeout(TIMEOUT)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    private final Sleeper sleeper;
    private final @Nullable String credentials;

    /** Without the password, so that it may be shown. */
    final String address;

    /** Such as {@code .oslo}, if the URL ends in one. The default context is {@code .}. */
    final @Nullable String context;

    RegistryClient(URI url, Sleeper sleeper) {
        if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--schema-registry is like https://HOST:PORT");
        }
        String whole = url.toString().replace(url.getRawUserInfo() + "@", "").replaceFirst("/$", "");
        Matcher inContext = IN_CONTEXT.matcher(whole);
        address = inContext.matches() ? inContext.group(1) : whole;
        context = inContext.matches() ? "." + inContext.group(2) : null;
        credentials = url.getUserInfo();
        this.sleeper = sleeper;
    }

    /** Fails with NO_REPLY if the registry stays out of reach, busy or broken. */
    Reply get(String path) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(address + path)).timeout(TIMEOUT);
        if (credentials != null) {
            request.header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8)));
        }
        try {
            return send(request.build());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure(ErrorCode.NO_REPLY, "the source is stopping");
        }
    }

    private Reply send(HttpRequest request) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            long pauseMillis = FIRST_PAUSE.toMillis() << (attempt - 1);
            String problem;
            try {
                HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
                Reply reply = new Reply(response.statusCode(), parse(response.body()));
                if (!isPassing(reply.status)) {
                    return reply;
                }
                problem = describe(reply);
                String retryAfter = response.headers().firstValue("Retry-After").orElse("");
                if (retryAfter.matches("[0-9]{1,6}")) {
                    pauseMillis = Math.clamp(1000 * Long.parseLong(retryAfter), pauseMillis, LONGEST_PAUSE.toMillis());
                }
            } catch (SSLHandshakeException e) {
                throw failure(ErrorCode.NO_REPLY, e.toString());
            } catch (IOException e) {
                problem = e.toString();
            }
            if (attempt == ATTEMPTS) {
                throw failure(ErrorCode.NO_REPLY, problem);
            }
            LOG.warn("Asking the schema registry at {} again: {}", address, problem);
            sleeper.sleep(Duration.ofMillis(pauseMillis));
        }
    }

    /** 501 is how some registries say that they have no such request. */
    private static boolean isPassing(int status) {
        return status == 408 || status == 429 || (status >= 500 && status != 501);
    }

    private static JsonNode parse(String body) {
        try {
            return Json.MAPPER.readTree(body);
        } catch (JsonProcessingException e) {
            return MissingNode.getInstance();
        }
    }

    TercetException unexpected(Reply reply) {
        return failure(
                reply.status == 401 || reply.status == 403 ? ErrorCode.FORBIDDEN : ErrorCode.NO_REPLY, describe(reply));
    }

    private static String describe(Reply reply) {
        return ("HTTP " + reply.status + " " + reply.body).strip();
    }

    private TercetException failure(ErrorCode code, String why) {
        return new TercetException(code, "the schema registry at " + address + " gave no schema: " + why);
    }
}
