package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tercet.model.Crc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file that says whose a voter's or a bookie's folder is. It holds this line twice, so that one damaged byte does
 * not cost the folder:
 *
 * <pre>
 * format=1 node=oslo-1 cluster=(16 hex digits) crc=(CRC-32C of what precedes " crc=", 8 hex digits)
 * </pre>
 */
record Label(int format, String node, long cluster) {
    static final int FORMAT = 1;
    static final String FILE = "label";

    private static final Pattern LINE =
            Pattern.compile("(format=(\\d{1,9}) node=(\\S+) cluster=([0-9a-f]{16})) crc=([0-9a-f]{8})");

    Label(String node, long cluster) {
        this(FORMAT, node, cluster);
    }

    /** Empty if the label is missing or both of its lines are damaged. An I/O error is thrown. */
    static Optional<Label> read(Path folder) throws IOException {
        Matcher line = LINE.matcher(content(folder));
        while (line.find()) {
            if (checksum(line.group(1)).equals(line.group(5))) {
                return Optional.of(new Label(
                        Integer.parseInt(line.group(2)), line.group(3), HexFormat.fromHexDigitsToLong(line.group(4))));
            }
        }
        return Optional.empty();
    }

    /** Writes the label, unless the folder has an undamaged copy of it. */
    void write(Path folder) throws IOException {
        if (!content(folder).equals(encode())) {
            Folders.replace(Files.createDirectories(folder).resolve(FILE), encode().getBytes(ISO_8859_1));
        }
    }

    String encode() {
        String fields = "format=" + format + " node=" + node + " cluster=" + ClusterId.toString(cluster);
        return (fields + " crc=" + checksum(fields) + "\n").repeat(2);
    }

    private static String content(Path folder) throws IOException {
        try {
            return Files.readString(folder.resolve(FILE), ISO_8859_1);
        } catch (NoSuchFileException missing) {
            return "";
        }
    }

    private static String checksum(String fields) {
        return HexFormat.of().toHexDigits(Crc.of(fields.getBytes(ISO_8859_1)));
    }
}
