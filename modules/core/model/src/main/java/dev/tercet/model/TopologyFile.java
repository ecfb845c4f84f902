package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Reads a configuration strictly. Every failure is a BAD_REQUEST whose message names the mistakes. */
public final class TopologyFile {
    @JsonIgnoreProperties("about")
    private interface Described {}

    private static final ObjectReader READER = Json.MAPPER
            .copy()
            .addMixIn(Topology.class, Described.class)
            .readerFor(Topology.class)
            .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .withFeatures(
                    JsonReadFeature.ALLOW_JAVA_COMMENTS,
                    JsonReadFeature.ALLOW_YAML_COMMENTS,
                    JsonReadFeature.ALLOW_TRAILING_COMMA);

    private TopologyFile() {}

    public static Topology read(Path file) {
        try {
            return parse(Files.readAllBytes(file));
        } catch (IOException e) {
            throw invalid(file + (Files.exists(file) ? " cannot be read: " + e.getMessage() : " does not exist"));
        } catch (TercetException e) {
            throw invalid(file + ": " + e.getMessage());
        }
    }

    /** The text is JSON that may have comments and trailing commas. */
    public static Topology parse(byte[] text) {
        try {
            return validate(READER.readValue(text));
        } catch (JsonProcessingException e) {
            throw invalid(explain(e));
        } catch (IOException e) {
            throw invalid("not JSON text: " + e.getMessage());
        }
    }

    /** Sites may have no nodes yet, as when planning. Returns its argument. */
    public static Topology validate(Topology topology) {
        List<String> mistakes = TopologyRules.mistakes(topology);
        if (!mistakes.isEmpty()) {
            throw invalid(String.join("; ", mistakes));
        }
        return topology;
    }

    private static String explain(JsonProcessingException failure) {
        if (failure instanceof UnrecognizedPropertyException unknown) {
            return "unknown field %s; the known ones there are %s"
                    .formatted(
                            path(unknown),
                            unknown.getKnownPropertyIds().stream()
                                    .map(Object::toString)
                                    .sorted()
                                    .collect(Collectors.joining(", ")));
        }
        String line = failure.getLocation() == null
                ? ""
                : "line " + failure.getLocation().getLineNr() + ": ";
        if (failure instanceof MismatchedInputException wrong
                && wrong.getTargetType() != null
                && !wrong.getPath().isEmpty()) {
            return line + path(wrong) + " must be " + describe(wrong.getTargetType());
        }
        return line + failure.getOriginalMessage();
    }

    private static String describe(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        return switch (type.getSimpleName()) {
            case "int", "Integer", "long", "Long" -> "a whole number";
            case "double", "Double" -> "a number";
            case "String" -> "a string";
            default -> type.isRecord() ? "an object" : "a list";
        };
    }

    private static String path(JsonMappingException failure) {
        return failure.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining())
                .substring(1);
    }

    private static TercetException invalid(String message) {
        return new TercetException(ErrorCode.BAD_REQUEST, message);
    }
}
