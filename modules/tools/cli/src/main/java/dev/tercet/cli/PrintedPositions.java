package dev.tercet.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tercet.api.FeedPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The last positions that this user's {@code tercet changes} has printed, for any cluster. They tell whose watermark a
 * bare {@code --after STAMP} is. The nodes judge one that they do not settle, so a file that cannot be used is not an error.
 */
record PrintedPositions(Path file) {
    private static final int MOST = 4_096;

    void add(FeedPosition position) {
        var _ = adding(List.of(position.toString()));
    }

    /** A watermark stays bare if it was printed for no cluster, or for several. */
    FeedPosition resolve(String positionOrWatermark) {
        List<String> printed = adding(List.of()).stream()
                .filter(line -> line.startsWith(positionOrWatermark + "@"))
                .distinct()
                .toList();
        return FeedPosition.parse(printed.size() == 1 ? printed.getFirst() : positionOrWatermark);
    }

    /** All lines are equally long, so the file never has to shrink. */
    private List<String> adding(List<String> more) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            try (FileChannel channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                channel.lock();
                String stored = new String(Channels.newInputStream(channel).readAllBytes(), US_ASCII);
                List<String> lines = new ArrayList<>(stored.lines().toList());
                lines.addAll(more);
                List<String> kept = lines.subList(Math.max(0, lines.size() - MOST), lines.size());
                channel.write(ByteBuffer.wrap(String.join("\n", kept).getBytes(US_ASCII)), 0);
                return kept;
            }
        } catch (IOException e) {
            return List.of();
        }
    }
}
