package dev.tercet.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Which build of Tercet this is. */
public final class Build {
    /**
     * Builds of one format can run side by side, and on each other's data folders. A node refuses a peer of any other.
     * Raise it with each change that an older build would misread, and say so in CHANGELOG.md.
     */
    public static final int FORMAT = 9;

    /** A stopped cluster of this format or a later one can be started with this build. It cannot go back. */
    public static final int OLDEST_FORMAT = 5;

    /** The release and what it was built from, as in {@code 0.1.0+4f1a91a}. */
    public static final String VERSION = readVersion();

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
