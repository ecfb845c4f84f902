package dev.tercet.runner;

/**
 * A line that a {@link Worker} writes for the runner.
 *
 * @param detail why a test failed or was skipped
 */
record Result(Kind kind, String test, double seconds, String detail) {
    enum Kind {
        PASSED,
        FAILED,
        SKIPPED,
        /** The last line, whose seconds are the processor time of the JVM and of the processes that it started. */
        END
    }

    private static final char LINE_BREAK = '\u001e';

    static Result parse(String line) {
        String[] fields = line.split("\t", 4);
        return new Result(
                Kind.valueOf(fields[0]), fields[1], Double.parseDouble(fields[2]), fields[3].replace(LINE_BREAK, '\n'));
    }

    String line() {
        return kind + "\t" + test.replaceAll("\\s", " ") + "\t" + Math.round(seconds * 1e3) / 1e3 + "\t"
                + detail.replace('\n', LINE_BREAK);
    }
}
