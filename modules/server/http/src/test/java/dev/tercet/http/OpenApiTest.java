package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.tercet.api.Role;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the document and the server to each other. */
class OpenApiTest extends Served {
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final JsonNode DOCUMENT = document();
    private static final Map<String, String> BODIES = Map.of(
            "POST /v1/draft-keys/{folder}", "{\"key\":\"" + "7".repeat(64) + "\"}",
            "POST /v1/alerts", "{\"members\": [7]}",
            "POST /v1/written-numbers", "+4791234567",
            "POST /v1/lists/watch", "{\"numbers\": [7]}",
            "POST /v1/lists/allow", "{\"numbers\": [7]}");

    @Test
    void listsExactlyTheRoutesAndTheErrorCodes() throws IOException {
        assertThat(call("GET /openapi.json", null).json()).isEqualTo(DOCUMENT);
        assertThat(DOCUMENT.get("paths").properties())
                .flatMap(path -> path.getValue().properties().stream()
                        .map(method -> method.getKey() + " " + path.getKey())
                        .toList())
                .containsExactlyInAnyOrderElementsOf(server.routes().stream()
                        .map(route -> method(route) + " " + route.template())
                        .toList());
        assertThat(DOCUMENT.at("/components/schemas/Problem/properties/code/enum"))
                .map(JsonNode::asText)
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(ErrorCode.values()).map(ErrorCode::id).toList());
    }

    @Test
    void everyRouteAdmitsItsDocumentedRolesAndRepliesAsDocumented() throws IOException {
        Map<String, String> callers = new LinkedHashMap<>();
        Stream.of(Role.values()).forEach(role -> callers.put(role.id(), token(role)));
        callers.put("nobody", null);
        for (Route route : server.routes()) {
            String pointer = pointer(route);
            JsonNode security = DOCUMENT.at(pointer + "/security");
            for (var caller : callers.entrySet()) {
                boolean allowed = security.isEmpty() || security.toString().contains(caller.getKey());
                Wiretap.Reply reply = ask(route, caller.getValue(), "");
                String what = caller.getKey() + " at " + route.template();
                assertThat(reply.status()).as(what).isEqualTo(allowed ? 200 : caller.getValue() == null ? 401 : 403);
                String type = reply.headers().get("Content-Type").split(";")[0];
                String schema = (allowed ? pointer + "/responses/200" : "/components/responses/Problem") + "/content/"
                        + type.replace("/", "~1") + "/schema";
                assertThat(DOCUMENT.at(schema).isObject())
                        .as("%s gives %s", what, type)
                        .isTrue();
                if (type.endsWith("json")) {
                    assertThat(mistakes(schema, reply.json())).as(what).isEmpty();
                }
            }
        }
    }

    @Test
    void everyRouteTakesItsDocumentedParametersOnceAndNoOthers() throws IOException {
        for (Route route : server.routes()) {
            assertThat(DOCUMENT.at(pointer(route) + "/parameters"))
                    .map(given -> given.has("$ref")
                            ? DOCUMENT.at(given.get("$ref").asText().substring(1))
                            : given)
                    .filteredOn(parameter -> parameter.get("in").asText().equals("query"))
                    .map(parameter -> parameter.get("name").asText())
                    .containsExactlyInAnyOrderElementsOf(route.parameters());
            assertThat(ask(route, operator, "&stamp=1").field("detail")).startsWith("unknown parameter 'stamp'");
            for (String name : route.parameters()) {
                assertThat(ask(route, operator, ("&" + name + "=1").repeat(2)).field("detail"))
                        .isEqualTo(name + " is given more than once");
            }
        }
    }

    @Test
    void theCheckNoticesMissingAndUndocumentedFields() throws IOException {
        ObjectNode count = (ObjectNode) get("/v1/count").json();
        assertThat(mistakes("/components/schemas/Count", count.deepCopy().put("extra", 1)))
                .hasSize(1);
        assertThat(mistakes("/components/schemas/Count", count.without("edges")))
                .hasSize(1);
    }

    static List<?> mistakes(String pointer, JsonNode value) {
        ObjectNode schema = DOCUMENT.at(pointer).deepCopy();
        schema.putObject("components")
                .set("schemas", DOCUMENT.at("/components/schemas").deepCopy());
        forbidOtherFields(schema);
        return SCHEMAS.getSchema(schema).validate(value);
    }

    /** Clients must tolerate new fields, so the document allows them; but this server should send none. */
    private static void forbidOtherFields(JsonNode schema) {
        schema.forEach(OpenApiTest::forbidOtherFields);
        if (schema.has("properties")) {
            ((ObjectNode) schema).put("additionalProperties", false);
        }
    }

    private Wiretap.Reply ask(Route route, String token, String moreQuery) throws IOException {
        String path = route.template().replace("{site}", "oslo").replaceAll("\\{\\w+}", "7")
                + Stream.of("text", "numbers", "producer", "sequence", "retention_s", "through", "since")
                        .filter(route.parameters()::contains)
                        // Only operators may give numbers there, as IngestTest checks.
                        .filter(name ->
                                !(name.equals("numbers") && route.template().equals("/v1/erasures/among")))
                        .map(name -> name + (name.equals("since") ? "=0" : "=7"))
                        .collect(Collectors.joining("&", "?", moreQuery));
        try (Wiretap wire = connect()) {
            String line = route.method() + " " + path;
            String body = BODIES.get(route.method() + " " + route.template());
            wire.send(
                    body != null
                            ? Wiretap.head(line, token, "Content-Length: " + body.length()) + body
                            : Wiretap.head(line, token, "Content-Type: text/csv"));
            return wire.reply();
        }
    }

    private static String pointer(Route route) {
        return "/paths/" + route.template().replace("/", "~1") + "/" + method(route);
    }

    private static String method(Route route) {
        return route.method().toLowerCase(Locale.ROOT);
    }

    private static JsonNode document() {
        try (InputStream in = ApiServer.class.getResourceAsStream("openapi.json")) {
            return Json.MAPPER.readTree(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
