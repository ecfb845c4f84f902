package dev.tercet.api;

import dev.tercet.model.Numbers;
import java.io.IOException;
import java.io.InputStream;

/**
 * The parser of text records that are sent over HTTP.
 *
 * <p>A line holds two numbers with a comma or a tab between them, and ends with LF or CRLF. Spaces around a number,
 * empty lines, and comments that begin with {@code "# "} are skipped. One edge cannot be taken back, so whatever has a
 * second reading is refused: {@code 07911123456} is a national number, {@code 47 91234567} is one number, and
 * {@code #31#4791234567} is something that was dialled.
 */
public final class CsvRecords {
    private static final String SHAPE = "expected two numbers and a comma between them, as in 4791234567,4798765432";
    private static final int BUFFER_BYTES = 16 << 10;

    private enum State {
        /** Before or inside a number. */
        NUMBER,
        /** In the spaces after a number. */
        AFTER_NUMBER,
        AFTER_HASH,
        COMMENT,
        /** Only LF may follow. Otherwise a file with CR line ends could pass as one long comment. */
        AFTER_RETURN
    }

    private final RecordSink sink;
    private State state = State.NUMBER;
    private long record = 1;
    private long line = 1;
    // Both are 0 until a digit of theirs has been read.
    private long first;
    private long number;

    private CsvRecords(RecordSink sink) {
        this.sink = sink;
    }

    /** Fails with a {@link BadRecord}. The records before that one have reached the sink. */
    public static void read(InputStream in, RecordSink sink) throws IOException {
        CsvRecords parser = new CsvRecords(sink);
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int length; (length = in.read(buffer)) >= 0; ) {
            parser.accept(buffer, length);
        }
        parser.endLine();
    }

    /** The same, for text that is already in memory. */
    public static void read(byte[] text, RecordSink sink) {
        CsvRecords parser = new CsvRecords(sink);
        parser.accept(text, text.length);
        parser.endLine();
    }

    private void accept(byte[] bytes, int length) {
        for (int i = 0; i < length; i++) {
            if (state == State.NUMBER) {
                i = acceptDigits(bytes, i, length);
            }
            if (i < length) {
                acceptOther(bytes[i]);
            }
        }
    }

    /** Returns the position of the first byte that is not a digit. */
    private int acceptDigits(byte[] bytes, int from, int length) {
        long value = number;
        int at = from;
        for (; at < length && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
            value = 10 * value + (bytes[at] - '0');
            if (!Numbers.isValid(value)) {
                throw bad(value == 0 ? "a number begins with its country code, never with 0" : BadRecord.RANGE);
            }
        }
        number = value;
        return at;
    }

    private void acceptOther(byte next) {
        if (next == '\n') {
            endLine();
        } else if ((next == ',' || next == '\t') && first == 0 && number != 0 && state != State.AFTER_RETURN) {
            first = number;
            number = 0;
            state = State.NUMBER;
        } else {
            state = stateAfter(next);
        }
    }

    private State stateAfter(byte next) {
        if (state == State.AFTER_RETURN) {
            throw bad("a line ends with LF or CRLF, not with CR alone");
        } else if (next == '\r') {
            return State.AFTER_RETURN;
        } else if (state == State.COMMENT || (state == State.AFTER_HASH && next == ' ')) {
            return State.COMMENT;
        } else if (state == State.AFTER_HASH) {
            throw bad("a comment begins with # and a space");
        } else if (next == ' ') {
            return number == 0 ? State.NUMBER : State.AFTER_NUMBER;
        } else if (next == '#' && first == 0 && number == 0) {
            return State.AFTER_HASH;
        }
        throw bad(SHAPE);
    }

    private void endLine() {
        if (first != 0 && number != 0) {
            sink.add(first, number);
            record++;
        } else if (first != 0 || number != 0) {
            throw bad(SHAPE);
        }
        first = 0;
        number = 0;
        state = State.NUMBER;
        line++;
    }

    private BadRecord bad(String reason) {
        return new BadRecord(record, line, reason);
    }
}
