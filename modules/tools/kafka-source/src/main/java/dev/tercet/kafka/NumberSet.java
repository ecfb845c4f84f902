package dev.tercet.kafka;

import com.carrotsearch.hppc.LongHashSet;
import dev.tercet.api.Answers;
import dev.tercet.model.Numbers;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * The numbers that a reader of the feed has, which tell who is missing from a new snapshot. There may be a billion, so
 * each addition and removal is dealt by hash into scratch files, and one file at a time is read. The files have no
 * name, and vanish with the process.
 */
public final class NumberSet implements AutoCloseable {
    private static final int FILES = 256;
    /** The lowest bit of an entry. */
    private static final long REMOVED = 1;

    private record Pile(FileChannel file, DataOutputStream out) {}

    private final Map<Integer, Pile> piles = new HashMap<>();

    public synchronized void add(long number) {
        append(number, 0);
    }

    public synchronized void remove(long number) {
        if (!piles.isEmpty()) {
            append(number, REMOVED);
        }
    }

    /** Gives the sink a row of zeros for each number, a page at a time. */
    public synchronized void zerosTo(Consumer<long[][]> sink) {
        piles.values().stream()
                .flatMapToLong(pile -> Arrays.stream(numbersOf(pile)))
                .mapToObj(number -> new long[] {number, 0, 0})
                .gather(Gatherers.windowFixed(Answers.MAX_EXPORT_ROWS))
                .forEach(page -> sink.accept(page.toArray(long[][]::new)));
    }

    /** Rewrites the files without the repeats, and without the numbers that were removed. */
    public synchronized void compact() {
        for (Integer index : List.copyOf(piles.keySet())) {
            Pile old = Objects.requireNonNull(piles.remove(index));
            try (FileChannel _ = old.file) {
                Arrays.stream(numbersOf(old)).forEach(this::add);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public synchronized void close() {
        try {
            for (Pile pile : piles.values()) {
                pile.file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void append(long number, long bit) {
        int index = Math.floorMod(Numbers.hash(number, 0), FILES);
        try {
            Pile pile = piles.get(index);
            if (pile == null) {
                FileChannel file = FileChannel.open(
                        Files.createTempFile("tercet-changes", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
                pile = new Pile(file, new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file))));
                piles.put(index, pile);
            }
            pile.out.writeLong(number << 1 | bit);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long[] numbersOf(Pile pile) {
        try {
            pile.out.flush();
            LongHashSet numbers = new LongHashSet();
            var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(pile.file.position(0))));
            for (long left = pile.file.size() / Long.BYTES; left > 0; left--) {
                long entry = in.readLong();
                if ((entry & REMOVED) == 0) {
                    numbers.add(entry >> 1);
                } else {
                    numbers.remove(entry >> 1);
                }
            }
            return numbers.toArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
