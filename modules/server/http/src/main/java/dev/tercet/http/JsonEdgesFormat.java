package dev.tercet.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import dev.tercet.api.BadRecord;
import dev.tercet.model.Numbers;
import java.io.IOException;
import java.io.InputStream;

/** {@code {"edges": [[a, b], ...]}}, streamed. Any other field is refused: its sender expects it to have an effect. */
final class JsonEdgesFormat {
    private static final String SHAPE = "expected {\"edges\": [[a, b], ...]} and no other field";
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(16)
                    .maxNameLength(256)
                    .maxStringLength(4_096)
                    .maxNumberLength(64)
                    .build())
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();

    private final JsonParser parser;
    private final Records records;

    private JsonEdgesFormat(JsonParser parser, Records records) {
        this.parser = parser;
        this.records = records;
    }

    static void read(InputStream in, Records into) throws IOException {
        try (JsonParser parser = FACTORY.createParser(in)) {
            JsonEdgesFormat format = new JsonEdgesFormat(parser, into);
            try {
                format.document();
            } catch (InputCoercionException e) {
                throw format.bad(BadRecord.RANGE);
            } catch (IOException e) {
                throw format.bad("malformed JSON; " + SHAPE);
            }
        }
    }

    private void document() throws IOException {
        expect(parser.nextToken() == JsonToken.START_OBJECT);
        expect("edges".equals(parser.nextFieldName()) && parser.nextToken() == JsonToken.START_ARRAY);
        edges();
        expect(parser.nextToken() == JsonToken.END_OBJECT && parser.nextToken() == null);
    }

    private void edges() throws IOException {
        while (parser.nextToken() == JsonToken.START_ARRAY) {
            long first = number();
            long second = number();
            expect(parser.nextToken() == JsonToken.END_ARRAY);
            records.add(first, second);
        }
        expect(parser.currentToken() == JsonToken.END_ARRAY);
    }

    private long number() throws IOException {
        expect(parser.nextToken() != JsonToken.END_ARRAY);
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT || !Numbers.isValid(parser.getLongValue())) {
            throw bad(BadRecord.RANGE);
        }
        return parser.getLongValue();
    }

    private void expect(boolean holds) {
        if (!holds) {
            throw bad(SHAPE);
        }
    }

    private BadRecord bad(String reason) {
        return new BadRecord(records.next(), (long) parser.currentLocation().getLineNr(), reason);
    }
}
