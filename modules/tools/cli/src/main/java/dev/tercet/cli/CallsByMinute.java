package dev.tercet.cli;

import dev.tercet.api.RecordSink;
import dev.tercet.client.NodeClient;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Sorts any number of calls by their minutes in bounded memory, and then sends them, so that each edge gets its earliest. */
final class CallsByMinute implements RecordSink, AutoCloseable {
    /** 32 MB. */
    static final int HELD_RECORDS = 1 << 21;

    /** A round of sending holds this many times fewer, since each takes more room. */
    private static final int HELD_PER_SENT = 8;

    private static final int RECORD_BYTES = 2 * Long.BYTES;

    private record Edge(long smaller, long larger) {}

    /** Records of one minute in the scratch file. */
    private record Stretch(long position, int records) {}

    private final int mostHeld;
    private final SortedMap<Long, Edges> held = new TreeMap<>();
    private final SortedMap<Long, List<Stretch>> spilled = new TreeMap<>();
    private final FileChannel scratch;
    private final Dates kept;
    private int heldRecords;

    /** @param now the calls of days whose minutes the cluster no longer keeps then go together */
    CallsByMinute(int mostHeld, long now) throws IOException {
        this.mostHeld = mostHeld;
        this.kept = Dates.keptAt(now - Duration.ofDays(1).toMillis());
        this.scratch = FileChannel.open(
                Files.createTempFile("tercet-calls", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    @Override
    public void add(long first, long second) {
        throw new IllegalStateException("a call has no time");
    }

    @Override
    public RecordSink at(long calledAt) {
        long minute = Dates.stampOf(kept.fade(Dates.of(calledAt)));
        return (first, second) -> {
            held.computeIfAbsent(minute, _ -> new Edges(0)).add(first, second);
            if (++heldRecords == mostHeld) {
                spill();
            }
        };
    }

    /**
     * Batches in flight may overtake each other, and waiting after each minute would take minutes for a day's file. So the
     * calls go in rounds, in each of which a repeat travels with its edge's first call.
     *
     * @param sink takes the calls of a minute
     * @param awaitSaved returns once all that the sink has been given is acknowledged
     */
    void sendTo(LongFunction<RecordSink> sink, Runnable awaitSaved) throws IOException {
        spill();
        Map<Edge, Long> firstCalls = new HashMap<>();
        for (var minute : spilled.entrySet()) {
            for (Stretch stretch : minute.getValue()) {
                for (ByteBuffer records = read(stretch); records.hasRemaining(); ) {
                    long first = records.getLong();
                    long second = records.getLong();
                    Long earliest = firstCalls.computeIfAbsent(
                            new Edge(Math.min(first, second), Math.max(first, second)), _ -> minute.getKey());
                    held.computeIfAbsent(earliest, _ -> new Edges(0)).add(first, second);
                    if (++heldRecords >= mostHeld / HELD_PER_SENT) {
                        sendHeld(sink);
                        awaitSaved.run();
                        firstCalls.clear();
                    }
                }
            }
        }
        sendHeld(sink);
    }

    @Override
    public void close() throws IOException {
        scratch.close();
    }

    private void sendHeld(LongFunction<RecordSink> sink) {
        held.forEach((minute, records) -> {
            RecordSink dated = sink.apply(minute);
            for (int i = 0; i < records.size(); i++) {
                dated.add(records.first(i), records.second(i));
            }
        });
        held.clear();
        heldRecords = 0;
    }

    private void spill() {
        try {
            for (var minute : held.entrySet()) {
                spilled.computeIfAbsent(minute.getKey(), _ -> new ArrayList<>())
                        .add(new Stretch(scratch.position(), minute.getValue().size()));
                Channels.newOutputStream(scratch).write(NodeClient.pack(minute.getValue()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sort the calls in the temporary folder: " + e.getMessage(), e);
        }
        held.clear();
        heldRecords = 0;
    }

    private ByteBuffer read(Stretch stretch) throws IOException {
        byte[] bytes =
                Channels.newInputStream(scratch.position(stretch.position)).readNBytes(stretch.records * RECORD_BYTES);
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
