package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Names one content of a page, and the file that holds it. Because of the hash, any copy that matches its name is right,
 * however old or damaged the disk that it comes from.
 *
 * @param version of the manifest that first lists it, if its write succeeds
 */
record PageName(long page, int version, String hash) {
    /** The page of the {@link Lists}. Pages of alerts follow it. */
    static final long LISTS = 0;

    /** From here on, format 8 kept edges that had raised no alert yet. The next change drops those pages. */
    private static final long FIRST_STAGES = 1L << 62;

    static final String PATTERN = "\\d+-\\d+-[0-9a-f]{16}";

    static PageName of(long page, int version, byte[] bytes) {
        return new PageName(page, version, HexFormat.of().toHexDigits(hashOf(bytes)));
    }

    static long hashOf(byte[] bytes) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    static long pageOf(long alert, int alertsPerPage) {
        return LISTS + 1 + (alert - 1) / alertsPerPage;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static PageName parse(String text) {
        String[] fields = text.split("-", -1);
        return new PageName(Long.parseLong(fields[0]), Integer.parseInt(fields[1]), fields[2]);
    }

    @JsonValue
    String text() {
        return page + "-" + version + "-" + hash;
    }

    boolean holdsStages() {
        return page >= FIRST_STAGES;
    }

    boolean matches(byte[] bytes) {
        return equals(of(page, version, bytes));
    }
}
