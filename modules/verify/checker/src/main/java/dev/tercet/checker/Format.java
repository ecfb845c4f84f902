package dev.tercet.checker;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;

/** The three ways to write a batch. */
enum Format {
    BINARY("application/octet-stream"),
    CSV("text/csv"),
    JSON("application/json");

    final String type;

    Format(String type) {
        this.type = type;
    }

    /** Mostly binary, which is cheapest. A flood must cost its senders as little as possible. */
    static Format suiting(Event.Batch batch) {
        if (batch.isCostly()) {
            return BINARY;
        }
        return batch.sequence() % 10 == 0 ? CSV : batch.sequence() % 10 == 1 ? JSON : BINARY;
    }

    byte[] encode(long[] numbers) {
        return switch (this) {
            case BINARY -> {
                ByteBuffer bytes = ByteBuffer.allocate(numbers.length * Long.BYTES);
                bytes.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(numbers);
                yield bytes.array();
            }
            case CSV -> pairs(numbers, new StringJoiner("\n", "", "\n"));
            case JSON -> pairs(numbers, new StringJoiner("],[", "{\"edges\":[[", "]]}"));
        };
    }

    private static byte[] pairs(long[] numbers, StringJoiner text) {
        for (int i = 0; i < numbers.length; i += 2) {
            text.add(numbers[i] + "," + numbers[i + 1]);
        }
        return text.toString().getBytes(StandardCharsets.US_ASCII);
    }
}
