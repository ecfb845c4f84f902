package dev.tercet.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Which build of Tercet this is. */
public final class Build {
    /**
     * The newest format that this build knows. Raise it with each change that an older build would misread, and say so in
     * CHANGELOG.md. A node writes and sends only what the cluster's own format allows (docs/dev/formats.md).
     */
    public static final int FORMAT = 12;

    /** This build can still write this format, and so run beside that format's builds, and be taken back to them. */
    public static final int OLDEST_LIVE_FORMAT = 9;

    /** Nodes that differ in this do not talk at all. It is the last format that took a stop of all nodes. */
    public static final int PROTOCOL = 9;

    /** A stopped cluster of this format or a later one can be started with this build. It cannot go back. */
    public static final int OLDEST_FORMAT = 5;

    /** The release and what it was built from, as in {@code 0.1.0+4f1a91a}. */
    public static final String VERSION = readVersion();

    /** The JDK that this process runs on. */
    public static final String JAVA = Runtime.version().toString();

    /** The oldest JDK that this build runs on. bin/jdk.sh enforces it. */
    public static final String LEAST_JAVA = "25.0.3";

    private Build() {}

    public static boolean reads(int format) {
        return format >= OLDEST_FORMAT && format <= FORMAT;
    }

    private static String readVersion() {
        try (InputStream in = Build.class.getResourceAsStream("version.txt")) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
