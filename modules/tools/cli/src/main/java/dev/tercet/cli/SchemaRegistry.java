package dev.tercet.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.Rejected;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds schemas in a registry with Confluent's API.
 *
 * <p>A registry may have several contexts, each with its own ids and subjects. A subject of the context {@code .oslo}
 * is written {@code :.oslo:calls-value}. The default context is {@code .}, and need not be written.
 */
final class SchemaRegistry {
    /**
     * @param type AVRO, JSON or PROTOBUF
     * @param texts the schema comes last, and each one comes after those that it refers to
     */
    record Definition(String type, List<String> texts) {}

    private static final String DEFAULT_CONTEXT = ".";

    /** The registry's codes for a subject, a version and a schema that it does not have. */
    private static final Set<Integer> ABSENT = Set.of(40401, 40402, 40403);

    private final RegistryClient client;

    SchemaRegistry(RegistryClient client) {
        this.client = client;
    }

    /** Only the registry's own word is a rejection. If it is down, the message is not at fault. */
    Definition find(SchemaId id) throws Rejected {
        Map<String, JsonNode> byContext = switch (id) {
            case SchemaId.Numbered numbered -> candidates(numbered);
            case SchemaId.Guid guid -> candidates(guid);
        };
        Set<Definition> definitions = new HashSet<>();
        for (Map.Entry<String, JsonNode> candidate : byContext.entrySet()) {
            List<String> texts = new ArrayList<>();
            collect(candidate.getValue(), candidate.getKey(), new HashSet<>(), texts);
            definitions.add(
                    new Definition(candidate.getValue().path("schemaType").asText("AVRO"), texts));
        }
        if (definitions.size() > 1) {
            // Another schema of the same shape would read the message without an error, and give other people's
            // numbers.
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "a message's id names different schemas in the registry's contexts " + byContext.keySet()
                            + ". Say which one wrote the topic, with --schema-registry " + client.address
                            + "/contexts/NAME");
        }
        return definitions.stream()
                .findAny()
                .orElseThrow(() -> new Rejected("the registry does not have the message's schema"));
    }

    /**
     * Given a subject, a registry picks a context by itself. But it falls back on the default one without a word, and
     * older versions prefer that one. So its choice is taken only if it lists no others.
     */
    private Map<String, JsonNode> candidates(SchemaId.Numbered id) {
        String path = "/schemas/ids/" + id.number();
        List<String> contexts = client.context == null ? contexts() : List.of(client.context);
        Map<String, JsonNode> byContext = new LinkedHashMap<>();
        if (client.context == null && contexts.size() <= 1) {
            schemaAt(path + "?subject=" + encode(id.topic() + "-value"))
                    .ifPresent(schema ->
                            byContext.put(contextOf(schema.path("subject").asText(), DEFAULT_CONTEXT), schema));
            return byContext;
        }
        for (String context : contexts) {
            schemaAt(path + selecting(context)).ifPresent(schema -> byContext.put(context, schema));
        }
        if (byContext.size() > 1) {
            // A topic's subjects end in "value" or in the name of a record.
            Pattern ofTopic = Pattern.compile("(:[^:]*:)?" + Pattern.quote(id.topic()) + "-(?!key$)[\\w.]+");
            List<String> withTopic = byContext.keySet().stream()
                    .filter(context -> list(path + "/subjects" + selecting(context) + "&deleted=true").stream()
                            .anyMatch(
                                    subject -> ofTopic.matcher(subject.asText()).matches()))
                    .toList();
            if (!withTopic.isEmpty()) {
                byContext.keySet().retainAll(withTopic);
            }
        }
        return byContext;
    }

    /** A GUID means the same in every context, but the subjects that its schema refers to do not. */
    private Map<String, JsonNode> candidates(SchemaId.Guid id) {
        String path = "/schemas/guids/" + id.guid();
        Map<String, JsonNode> byContext = new LinkedHashMap<>();
        schemaAt(path).ifPresent(schema -> {
            if (client.context == null && !schema.path("references").isEmpty()) {
                list(path + "/ids")
                        .forEach(place -> byContext.put(place.path("context").asText(), schema));
            }
            if (byContext.isEmpty()) {
                byContext.put(Objects.requireNonNullElse(client.context, DEFAULT_CONTEXT), schema);
            }
        });
        return byContext;
    }

    private void collect(JsonNode schema, String context, Set<String> names, List<String> texts) throws Rejected {
        for (JsonNode reference : schema.path("references")) {
            if (names.add(reference.path("name").asText())) {
                String subject = reference.path("subject").asText();
                String qualified = subject.startsWith(":.") || context.equals(DEFAULT_CONTEXT)
                        ? subject
                        : ":" + context + ":" + subject;
                // A schema that has been deleted softly is still needed for the messages that it wrote.
                JsonNode referred = schemaAt("/subjects/" + encode(qualified) + "/versions/"
                                + reference.path("version").asInt() + "?deleted=true")
                        .orElseThrow(
                                () -> new Rejected("the registry lacks a schema that the message's schema refers to"));
                collect(referred, contextOf(subject, context), names, texts);
            }
        }
        texts.add(schema.path("schema").asText());
    }

    private Optional<JsonNode> schemaAt(String path) {
        RegistryClient.Reply reply = client.get(path);
        if (reply.body().has("schema")) {
            return Optional.of(reply.body());
        } else if (ABSENT.contains(reply.body().path("error_code").asInt())) {
            return Optional.empty();
        }
        throw client.unexpected(reply);
    }

    /** It is empty if the registry has no contexts. One that only hides them may still choose the wrong one. */
    private List<String> contexts() {
        RegistryClient.Reply reply = client.get("/contexts");
        if (reply.status() == HttpURLConnection.HTTP_FORBIDDEN
                || reply.status() == HttpURLConnection.HTTP_UNAUTHORIZED) {
            throw new TercetException(
                    ErrorCode.FORBIDDEN,
                    client.unexpected(reply).getMessage()
                            + ". If this user only lacks the right to list the contexts, say"
                            + " which one wrote the topic: end --schema-registry in /contexts/NAME, or in /contexts/. for"
                            + " the default one");
        }
        return itemsOf(reply.body()).stream().map(JsonNode::asText).toList();
    }

    /** It is empty if the registry has no such request, or does not allow it. */
    private List<JsonNode> list(String path) {
        return itemsOf(client.get(path).body());
    }

    private static List<JsonNode> itemsOf(JsonNode body) {
        List<JsonNode> items = new ArrayList<>();
        if (body.isArray()) {
            body.forEach(items::add);
        }
        return items;
    }

    private static String selecting(String context) {
        return "?subject=" + encode(":" + context + ":");
    }

    private static String contextOf(String subject, String unlessQualified) {
        return subject.startsWith(":.") ? subject.split(":", -1)[1] : unlessQualified;
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
