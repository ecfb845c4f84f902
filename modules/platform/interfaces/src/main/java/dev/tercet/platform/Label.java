package dev.tercet.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tercet.model.Build;
import dev.tercet.model.Crc;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The start of every file. It is a line of text, so that {@code head -1} tells an operator what a file is. The line is
 * stored twice, so that a damaged byte does not cost the whole file. In a file that {@link Disk#holdsBlocks}, zeros fill
 * the rest of the first block.
 *
 * <pre>
 * tercet FORMAT CLUSTER NODE PATH CRC-32C
 * </pre>
 *
 * @param format the oldest that the build which began the file could run in. In {@link FolderCheck#IDENTITY} it is the
 *     cluster's, which shuts older builds out of the whole folder.
 * @param path without the suffix, which begins at the first dot of the file's name
 */
record Label(int format, Owner owner, String path) {
    static final int FORMAT = Build.OLDEST_LIVE_FORMAT;

    private static final int MAX_BYTES = 1024;
    private static final Pattern LINE =
            Pattern.compile("(tercet (\\d{1,9}) ([0-9a-f]{16}) ([!-~]+) ([!-~]+)) ([0-9a-f]{8})");

    static Label of(Owner owner, String path) {
        int dot = path.indexOf('.', path.lastIndexOf('/') + 1);
        return new Label(FORMAT, owner, dot < 0 ? path : path.substring(0, dot));
    }

    /** Empty if neither copy is intact. */
    static Optional<Label> read(Disk.File file) {
        String start = new String(file.read(0, (int) Math.min(file.size(), MAX_BYTES)), ISO_8859_1);
        return LINE.matcher(start)
                .results()
                .filter(line -> checksum(line.group(1)).equals(line.group(6)))
                .map(Label::parse)
                .findFirst();
    }

    /** Whatever their formats. */
    boolean namesTheSameFileAs(Label other) {
        return owner.equals(other.owner) && path.equals(other.path);
    }

    byte[] encode() {
        String text = "tercet " + format + " " + HexFormat.of().toHexDigits(owner.cluster()) + " " + owner.node() + " "
                + path;
        byte[] lines = (text + " " + checksum(text) + "\n").repeat(2).getBytes(ISO_8859_1);
        return Disk.holdsBlocks(path) ? Arrays.copyOf(lines, Disk.BLOCK_BYTES) : lines;
    }

    private static Label parse(MatchResult line) {
        Owner owner = new Owner(HexFormat.fromHexDigitsToLong(line.group(3)), line.group(4));
        return new Label(Integer.parseInt(line.group(2)), owner, line.group(5));
    }

    private static String checksum(String text) {
        return HexFormat.of().toHexDigits(Crc.of(text.getBytes(ISO_8859_1)));
    }
}
