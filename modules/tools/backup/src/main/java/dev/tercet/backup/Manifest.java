package dev.tercet.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.api.AlertArchive;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists one backup's files. It is written last, as {@code WATERMARK/manifest.json}, so a backup without it is partial.
 *
 * @param previous the backup from which these files hold the difference; null if they hold everything
 * @param retentionS the cluster's setting. Unless it is 0, the edges have an {@link AgeCode}.
 * @param edgeTable pairs of the smaller and the larger number
 * @param countTable for each subscriber n, the pairs (2n, contacts) and (2n + 1, triangles)
 * @param alertFiles each an {@link AlertArchive} as JSON. They are whole in every backup.
 */
public record Manifest(
        int format,
        long watermark,
        long triangles,
        long edges,
        @Nullable Long previous,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long retentionS,
        Table edgeTable,
        Table countTable,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<File> alertFiles) {
    static final int FORMAT = 1;

    /** For a backup with ages or alerts. An earlier release would take the ages for parts of the numbers. */
    static final int RICH_FORMAT = 2;

    /** @param checksum of all the pairs at this watermark, not only of those in these files */
    public record Table(long checksum, List<File> files) {}

    public record File(String name, int bytes, String sha256) {}

    private record Sealed(String sha256, Manifest backup) {}

    public Manifest {
        alertFiles = Objects.requireNonNullElse(alertFiles, List.of());
    }

    /** Of its own files, without those of earlier backups. */
    public long bytes() {
        return tableBytes() + alertFiles.stream().mapToLong(File::bytes).sum();
    }

    long tableBytes() {
        return Stream.concat(edgeTable.files.stream(), countTable.files.stream())
                .mapToLong(File::bytes)
                .sum();
    }

    AgeCode ageCode() {
        return new AgeCode(watermark, retentionS);
    }

    static String name(long watermark) {
        return watermark + "/manifest.json";
    }

    static Manifest read(Location location, long watermark) {
        String name = name(watermark);
        byte[] bytes = location.read(name).orElseThrow(() -> refusal(location, name, "is missing"));
        Manifest manifest = parse(bytes);
        if (manifest != null && manifest.format != FORMAT && manifest.format != RICH_FORMAT) {
            throw refusal(location, name, "is damaged, or has a format that this release cannot read");
        }
        if (manifest == null || manifest.watermark != watermark || !Arrays.equals(manifest.encode(), bytes)) {
            throw refusal(location, name, "is damaged");
        }
        return manifest;
    }

    byte[] encode() {
        return Json.write(new Sealed(sha256(Json.write(this)), this));
    }

    static TercetException refusal(Location location, String name, String problem) {
        return new TercetException(
                ErrorCode.CORRUPT, "the backup cannot be used: " + location.describe(name) + " " + problem);
    }

    static String sha256(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private static @Nullable Manifest parse(byte[] bytes) {
        try {
            Sealed sealed = Json.read(bytes, Sealed.class);
            return sealed == null ? null : sealed.backup;
        } catch (UncheckedIOException malformed) {
            return null;
        }
    }
}
