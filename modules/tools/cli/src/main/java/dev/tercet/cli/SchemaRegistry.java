package dev.tercet.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads Avro as Confluent's serializer frames it, and fetches each schema once from a registry with Confluent's API.
 *
 * <pre>
 * message = 0 | the schema's id (4 bytes, big-endian) | one Avro object
 * </pre>
 */
final class SchemaRegistry implements MappedFields.Decoder {
    private static final int HEAD_BYTES = 1 + Integer.BYTES;
    private static final int NO_SUCH_SCHEMA = 40403;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final HttpClient http =
            HttpClient.newBuilder().connectTimeout(TIMEOUT).build();
    private final Map<Integer, AvroDecoder> byId = new ConcurrentHashMap<>();
    /** Without the password, so that it may be shown. */
    private final String address;

    private final @Nullable String credentials;

    SchemaRegistry(URI url) {
        if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--schema-registry is like https://HOST:PORT");
        }
        address = url.toString().replace(url.getRawUserInfo() + "@", "").replaceFirst("/$", "");
        credentials = url.getUserInfo();
    }

    @Override
    public Object decode(byte[] value) throws Rejected {
        if (value.length < HEAD_BYTES || value[0] != 0) {
            throw new Rejected("the message does not begin with the id of a schema");
        }
        int id = ByteBuffer.wrap(value).getInt(1);
        AvroDecoder decoder = byId.get(id);
        if (decoder == null) {
            decoder = fetch(id);
            byId.put(id, decoder);
        }
        return decoder.decode(Arrays.copyOfRange(value, HEAD_BYTES, value.length));
    }

    /** Only the registry's own word makes a dead letter. If it is down, the message is not at fault. */
    private AvroDecoder fetch(int id) throws Rejected {
        JsonNode reply = get("/schemas/ids/" + id);
        if (reply.path("error_code").asInt() == NO_SUCH_SCHEMA) {
            throw new Rejected("the registry does not have the message's schema");
        } else if (!reply.has("schema")) {
            throw unavailable(reply.toString());
        }
        try {
            // The schema has already written the message, so its names and defaults need no checks.
            Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
            return new AvroDecoder(parser.parse(reply.get("schema").asText()));
        } catch (RuntimeException | StackOverflowError e) {
            throw new Rejected("the message's schema is not Avro, or refers to other schemas");
        }
    }

    private JsonNode get(String path) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(address + path)).timeout(TIMEOUT);
        if (credentials != null) {
            request.header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8)));
        }
        try {
            return Json.MAPPER.readTree(http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .body());
        } catch (IOException e) {
            throw unavailable(e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw unavailable("the source is stopping");
        }
    }

    private TercetException unavailable(String why) {
        return new TercetException(ErrorCode.NO_REPLY, "the schema registry at " + address + " gave no schema: " + why);
    }
}
