package dev.tercet.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/**
 * How much each name may add to the {@link AuditLog} in a day. A line is charged for what it is about, and not for its
 * time, token and address, so a number costs the same whether it is looked up alone or among a thousand. Only the log's
 * own thread uses this.
 */
final class AuditQuota {
    /** What a telephone number takes in a list. No line costs less, which bounds the number of lines. */
    private static final int LEAST_CHARGE = 13;

    /** Single look-ups fill twelve times what they are charged, and may do so only while this much of the disk is free. */
    private static final double FREE_SHARE = 0.2;

    /** The last field of a line. */
    private static final String ABOUT = "\"about\":";

    private final long bytesPerDay;
    private final DoubleSupplier freeShareOfDisk;
    private final Map<Path, Long> charged = new HashMap<>();

    AuditQuota(long bytesPerDay, DoubleSupplier freeShareOfDisk) {
        this.bytesPerDay = bytesPerDay;
        this.freeShareOfDisk = freeShareOfDisk;
    }

    /** Charges a line that is about to be added to a name's file for the day, or fails with QUOTA_EXCEEDED. */
    void charge(String name, Path file, byte[] line) throws IOException {
        // A line costs no more than its length, so a short file is within its quota.
        if (file.toFile().length() < bytesPerDay) {
            return;
        }
        if (!charged.containsKey(file)) {
            charged.keySet()
                    .removeIf(other -> !other.resolveSibling(file.getFileName()).equals(file));
            try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
                charged.put(file, lines.mapToLong(AuditQuota::cost).sum());
            }
        }
        if (charged.getOrDefault(file, 0L) >= bytesPerDay) {
            throw exceeded(name, "in a day");
        }
        if (freeShareOfDisk.getAsDouble() < FREE_SHARE) {
            throw exceeded(name, "in a day on a disk that is nearly full");
        }
        charged.merge(file, cost(new String(line, ISO_8859_1).strip()), Long::sum);
    }

    private static long cost(String line) {
        return Math.max(LEAST_CHARGE, line.length() - line.indexOf(ABOUT) - ABOUT.length() - "[]}".length());
    }

    private static TercetException exceeded(String name, String when) {
        return new TercetException(
                ErrorCode.QUOTA_EXCEEDED,
                name + " has looked up and changed as much as this node's audit log takes " + when
                        + "; the quota starts again at midnight UTC");
    }
}
