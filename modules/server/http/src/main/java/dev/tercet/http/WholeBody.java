package dev.tercet.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/**
 * Reads a body that will be parsed whole, and reserves the heap for that. A tree of JSON can take fifty times as much as
 * its text, so the tokens are counted before any tree is built.
 */
final class WholeBody {
    /** Brackets, names and values. The longest list of numbers has 80,005, with a note and a threshold for each. */
    static final int MAX_TOKENS = 100_000;

    /** An empty object has two tokens, and takes a node and a map. */
    private static final int HEAP_PER_TOKEN = 64;

    /** The buffer may be twice as long as the text, which is then copied. The strings later take the buffer's place. */
    private static final int HEAP_PER_BYTE = 3;

    /** So much is covered by the connection's share of the heap. */
    private static final int UNRESERVED_BYTES = 64 << 10;

    /** It gets at least as far as any endpoint's parser. */
    private static final ObjectReader LENIENT = Json.MAPPER.reader().withFeatures(JsonReadFeature.values());

    private final LongConsumer reserve;
    private long spareBytes = UNRESERVED_BYTES;

    private WholeBody(LongConsumer reserve) {
        this.reserve = reserve;
    }

    /** Fails with TOO_LARGE, or with what the stream or the reservation throws. The text may still be malformed. */
    static byte[] readJson(InputStream body, LongConsumer reserve) throws IOException {
        WholeBody reading = new WholeBody(reserve);
        byte[] text = reading.text(body);
        reading.need((long) HEAP_PER_TOKEN * tokensIn(text));
        return text;
    }

    /** The same for a list's file, whose reader holds one bounded row and the entries, but builds no tree. */
    static byte[] readFile(InputStream body, LongConsumer reserve) throws IOException {
        WholeBody reading = new WholeBody(reserve);
        byte[] text = reading.text(body);
        reading.need((long) HEAP_PER_TOKEN * Math.min(text.length, MAX_TOKENS / 2));
        return text;
    }

    private byte[] text(InputStream body) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        byte[] chunk = new byte[Body.CHUNK_BYTES];
        for (int count = body.read(chunk); count >= 0; count = body.read(chunk)) {
            need((long) HEAP_PER_BYTE * count);
            text.write(chunk, 0, count);
        }
        return text.toByteArray();
    }

    private void need(long bytes) {
        if (bytes > spareBytes) {
            reserve.accept(bytes - spareBytes);
        }
        spareBytes = Math.max(0, spareBytes - bytes);
    }

    private static int tokensIn(byte[] text) {
        int tokens = 0;
        try (JsonParser parser = LENIENT.createParser(text)) {
            while (parser.nextToken() != null) {
                if (++tokens > MAX_TOKENS) {
                    throw new TercetException(
                            ErrorCode.TOO_LARGE,
                            "a body holds at most " + MAX_TOKENS + " brackets, names and values of JSON");
                }
            }
        } catch (IOException malformed) {
            // The endpoint's parser stops here at the latest, and says what it expected.
        }
        return tokens;
    }
}
