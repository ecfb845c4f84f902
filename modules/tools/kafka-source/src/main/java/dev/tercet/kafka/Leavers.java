package dev.tercet.kafka;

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
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Finds the numbers that were in a topic and are not in a snapshot. There may be a billion of each, so they are dealt by
 * hash into scratch files, and one file at a time is sorted. The files have no name, and vanish with the process.
 */
final class Leavers implements AutoCloseable {
    private static final int FILES = 256;
    /** The lowest bit of an entry. Sorted, a number's entries end with this one if it stays. */
    private static final long STAYS = 1;

    private record Pile(FileChannel file, DataOutputStream out) {}

    private final Map<Integer, Pile> piles = new HashMap<>();

    /** All of these must come before the snapshot's rows. */
    synchronized void was(long number) {
        add(number, 0);
    }

    /** @param rows each begins with a number */
    synchronized void stay(long[][] rows) {
        if (!piles.isEmpty()) {
            Arrays.stream(rows).forEach(row -> add(row[0], STAYS));
        }
    }

    synchronized void forEach(LongConsumer leaver) {
        for (Pile pile : piles.values()) {
            long[] entries = entriesOf(pile);
            Arrays.sort(entries);
            for (int i = 0; i < entries.length; i++) {
                boolean isLast = i + 1 == entries.length || entries[i + 1] >> 1 != entries[i] >> 1;
                if (isLast && (entries[i] & STAYS) == 0) {
                    leaver.accept(entries[i] >> 1);
                }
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

    private void add(long number, long bit) {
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

    private static long[] entriesOf(Pile pile) {
        try {
            pile.out.flush();
            long[] entries = new long[Math.toIntExact(pile.file.size() / Long.BYTES)];
            var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(pile.file.position(0))));
            for (int i = 0; i < entries.length; i++) {
                entries[i] = in.readLong();
            }
            return entries;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
