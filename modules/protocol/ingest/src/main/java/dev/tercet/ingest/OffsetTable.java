package dev.tercet.ingest;

import dev.tercet.api.Offsets;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The {@link Offsets} that one lane's batches have moved. They are in those batches, and {@link Receipts} copies them to
 * its log before the lane is trimmed, and again before its own log is. So they do not expire.
 *
 * <pre>
 * record = kind (1 byte) | a list of {@link Kept}, as JSON
 * </pre>
 */
final class OffsetTable {
    /** Begins its records in the receipts' log. */
    static final byte KIND = 0x42;

    private static final int IN_A_RECORD = 1_000;

    record Key(String topic, String group, int partition) {}

    record Kept(Key key, String offset, long epoch) {}

    private final int capacity;

    /** The one that was moved longest ago comes first. */
    private final SequencedMap<Key, Kept> kept = new LinkedHashMap<>();

    private final SequencedMap<Key, Kept> unsaved = new LinkedHashMap<>();

    /** Those that a batch moves which is stamped, but not yet confirmed. */
    private final Set<Key> moving = new HashSet<>();

    OffsetTable(int capacity) {
        this.capacity = capacity;
    }

    /**
     * Returns nothing if the batch may be stamped, or its epoch if the offsets are already where it would move them.
     * Fails with CONFLICT if they are elsewhere, and with NOT_READY while that depends on an unconfirmed batch.
     */
    OptionalLong check(Offsets.Advance advance) {
        if (keysOf(advance).anyMatch(moving::contains)) {
            throw new TercetException(ErrorCode.NOT_READY, "an earlier batch of these partitions is not confirmed yet");
        }
        boolean areAllMoved = true;
        boolean areAllUnmoved = true;
        long epoch = 0;
        for (Offsets.Move move : advance.moves()) {
            Kept found = kept.get(keyOf(advance, move));
            String offset = found == null ? null : found.offset;
            areAllMoved &= move.to().equals(offset);
            areAllUnmoved &= Objects.equals(move.from(), offset);
            epoch = Math.max(epoch, found == null ? 0 : found.epoch);
        }
        if (!areAllMoved && !areAllUnmoved) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "an offset is not where this batch would move it from; look the offsets up");
        }
        return areAllMoved ? OptionalLong.of(epoch) : OptionalLong.empty();
    }

    void stamped(Offsets.Advance advance) {
        keysOf(advance).forEach(moving::add);
    }

    void withdrawn(Offsets.Advance advance) {
        keysOf(advance).forEach(moving::remove);
    }

    /** Takes the batches in the order of the lane's log. */
    void confirmed(Offsets.Advance advance, long epoch) {
        for (Offsets.Move move : advance.moves()) {
            Kept moved = new Kept(keyOf(advance, move), move.to(), epoch);
            moving.remove(moved.key);
            put(kept, moved);
            put(unsaved, moved);
        }
    }

    List<Kept> in(String topic) {
        return kept.values().stream().filter(one -> one.key.topic.equals(topic)).toList();
    }

    boolean isEmpty() {
        return kept.isEmpty();
    }

    boolean hasUnsaved() {
        return !unsaved.isEmpty();
    }

    /** Records of the offsets that have moved since the last call. */
    List<byte[]> takeUnsaved() {
        List<byte[]> records = encode(unsaved.values());
        unsaved.clear();
        return records;
    }

    List<byte[]> encodeAll() {
        return encode(kept.values());
    }

    static List<Kept> decode(byte[] record) {
        return List.of(Json.read(Arrays.copyOfRange(record, 1, record.length), Kept[].class));
    }

    /** Takes the offsets in the order of the receipts' log. */
    void restore(Kept one) {
        put(kept, one);
    }

    private void put(SequencedMap<Key, Kept> offsets, Kept one) {
        offsets.putLast(one.key, one);
        if (offsets.size() > capacity) {
            offsets.pollFirstEntry();
        }
    }

    private static List<byte[]> encode(Collection<Kept> offsets) {
        return offsets.stream()
                .gather(Gatherers.windowFixed(IN_A_RECORD))
                .map(Json::write)
                .map(json ->
                        ByteBuffer.allocate(1 + json.length).put(KIND).put(json).array())
                .toList();
    }

    private static Stream<Key> keysOf(Offsets.Advance advance) {
        return advance.moves().stream().map(move -> keyOf(advance, move));
    }

    private static Key keyOf(Offsets.Advance advance, Offsets.Move move) {
        return new Key(advance.topic(), advance.group(), move.partition());
    }
}
