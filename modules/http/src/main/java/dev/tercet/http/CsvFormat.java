package dev.tercet.http;

import dev.tercet.model.Numbers;
import java.io.IOException;
import java.io.InputStream;

/**
 * Lines of {@code a,b}, ended by LF or CRLF. Empty lines are skipped. Nothing else is forgiven: a number with a leading
 * zero is in some national form, and would be counted as the wrong subscriber.
 */
final class CsvFormat {
    private static final String SHAPE = "expected two numbers and a comma between them, as in 4791234567,4798765432";

    private final Records records;
    private long line = 1;
    // Both are 0 until a digit of theirs has been read.
    private long first;
    private long number;
    private boolean afterReturn;

    private CsvFormat(Records records) {
        this.records = records;
    }

    static void read(InputStream in, Records into) throws IOException {
        CsvFormat parser = new CsvFormat(into);
        byte[] buffer = new byte[Body.CHUNK_BYTES];
        for (int length; (length = in.read(buffer)) >= 0; ) {
            parser.accept(buffer, length);
        }
        parser.endLine();
    }

    private void accept(byte[] bytes, int length) {
        for (int i = 0; i < length; i++) {
            byte next = bytes[i];
            if (next >= '0' && next <= '9' && !afterReturn) {
                number = 10 * number + (next - '0');
                if (!Numbers.isValid(number)) {
                    throw bad(BadRecord.RANGE + ", with no leading zero");
                }
            } else if (next == '\n') {
                endLine();
            } else if (next == ',' && first == 0 && number != 0 && !afterReturn) {
                first = number;
                number = 0;
            } else if (next == '\r' && !afterReturn) {
                afterReturn = true;
            } else {
                throw bad(SHAPE);
            }
        }
    }

    private void endLine() {
        if (first != 0 && number != 0) {
            records.add(first, number);
        } else if (first != 0 || number != 0) {
            throw bad(SHAPE);
        }
        first = 0;
        number = 0;
        afterReturn = false;
        line++;
    }

    private BadRecord bad(String reason) {
        return new BadRecord(records.next(), line, reason);
    }
}
