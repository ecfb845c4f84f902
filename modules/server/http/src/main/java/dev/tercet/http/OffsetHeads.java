package dev.tercet.http;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.tercet.api.Offsets;
import dev.tercet.model.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Reads the first line of a batch that moves offsets, or that has runs. */
final class OffsetHeads {
    private static final int MAX_BYTES = 1 << 20;
    private static final int STEP_BYTES = 1 << 12;

    /** A line takes about this many times its length on the heap, while it is parsed and saved. */
    private static final int GROWTH = 8;

    /** A record after the JSON would be lost unseen. */
    private static final ObjectReader HEAD =
            Json.MAPPER.readerFor(Offsets.Head.class).with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private OffsetHeads() {}

    /** Leaves the stream at the records. Fails with BAD_REQUEST, or with what the stream or the claim throws. */
    static Offsets.Head read(InputStream body, boolean movesOffsets, LongConsumer claimBytes) {
        try {
            ByteArrayOutputStream line = new ByteArrayOutputStream();
            for (int next = body.read(); next >= 0 && next != '\n' && line.size() < MAX_BYTES; next = body.read()) {
                line.write(next);
                if (line.size() % STEP_BYTES == 0) {
                    claimBytes.accept((long) GROWTH * STEP_BYTES);
                }
            }
            Offsets.Head head = HEAD.readValue(line.toByteArray());
            if (head != null && line.size() < MAX_BYTES && isValid(head, movesOffsets)) {
                return head;
            }
        } catch (IOException malformed) {
            // Reported below.
        }
        if (!movesOffsets) {
            throw Parameters.bad("with runs=true, the first line is only JSON with up to " + Offsets.MAX_RUNS
                    + " runs, each with records and a called_at; an advance needs offsets=true");
        }
        throw Parameters.bad(
                "with offsets=true, the first line is only JSON with an advance: a topic, a group, and up to "
                        + Offsets.MAX_MOVES
                        + " moves, each of another partition and to a new offset; all texts have 1 to "
                        + Offsets.MAX_LENGTH + " Unicode characters, and any runs have records and a called_at");
    }

    private static boolean isValid(Offsets.Head head, boolean movesOffsets) {
        Offsets.Advance advance = head.advance();
        return (advance == null ? !movesOffsets : movesOffsets && advance.isValid())
                && head.runs().size() <= Offsets.MAX_RUNS
                && head.runs().stream().allMatch(run -> run != null && run.records() > 0 && run.calledAt() > 0);
    }
}
