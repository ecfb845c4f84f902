package dev.tercet.ingest;

import dev.tercet.api.Offsets;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Offsets} that one lane's batches have moved. They are in those batches, and {@link Receipts} copies them to
 * its log before the lane is trimmed, and again before its own log is. So they do not expire.
 *
 * <p>Each owner has offsets of its own, and no batch changes another's. Until an owner has moved one, it may begin from
 * anybody's. Those of format 11 have no owner, and stand for everybody's until then.
 */
final class OffsetTable {
    /** An owner may grow to this many times the room that is still free, so the first few get all that they may keep. */
    private static final int SHARE_OF_FREE_ROOM = 2;

    record Key(String topic, String group, int partition) {}

    /** @param content the hash of the records with which it was moved, or null once that is forgotten */
    record Kept(
            Key key,
            String offset,
            long epoch,
            @Nullable String owner,
            @Nullable Long content) {}

    private static final class Share {
        /** The one that was moved longest ago comes first. */
        final SequencedMap<Key, Kept> kept = new LinkedHashMap<>();

        final SequencedMap<Key, Kept> unsaved = new LinkedHashMap<>();

        /** Where the batches move them that are stamped, but not yet confirmed. */
        final Map<Key, String> moving = new HashMap<>();
    }

    private final int mostOfOne;
    private final int capacity;
    private final Map<@Nullable String, Share> byOwner = new LinkedHashMap<>();

    OffsetTable(int mostOfOne, int capacity) {
        this.mostOfOne = mostOfOne;
        this.capacity = capacity;
    }

    /** Whether a batch with these moves has a stamp, if perhaps not yet a confirmed one. */
    boolean has(Offsets.Advance advance) {
        Share own = shareOf(advance.owner());
        return advance.moves().stream()
                .allMatch(move ->
                        move.to().equals(own.moving.get(keyOf(advance, move))) || isAt(find(advance, move), move.to()));
    }

    /**
     * Returns nothing if the batch may be stamped, or its epoch if it has been saved. Fails with CONFLICT if the offsets
     * are elsewhere, or got there with other records, and with NOT_READY while that depends on an unconfirmed batch.
     */
    OptionalLong check(Offsets.Advance advance, long content) {
        Share own = shareOf(advance.owner());
        boolean areAllMoved = true;
        boolean areAllUnmoved = true;
        long epoch = 0;
        for (Offsets.Move move : advance.moves()) {
            Key key = keyOf(advance, move);
            if (own.moving.containsKey(key)) {
                throw new TercetException(
                        ErrorCode.NOT_READY, "an earlier batch of these partitions is not confirmed yet");
            }
            Kept found = find(advance, move);
            if (found == null) {
                areAllMoved = false;
                areAllUnmoved &= move.from() == null
                        || byOwner.values().stream().anyMatch(other -> isAt(other.kept.get(key), move.from()));
            } else {
                areAllMoved &= isAt(found, move.to()) && Objects.requireNonNullElse(found.content, content) == content;
                areAllUnmoved &= isAt(found, move.from());
                epoch = Math.max(epoch, found.epoch);
            }
        }
        if (!areAllMoved && !areAllUnmoved) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "an offset is not where this batch would move it from; look the offsets up");
        }
        return areAllMoved ? OptionalLong.of(epoch) : OptionalLong.empty();
    }

    /** Fails with BUFFERS_FULL if the batch's new offsets would take the room that is left for other owners. */
    void checkRoomFor(Offsets.Advance advance) {
        Share own = shareOf(advance.owner());
        int held = own.kept.size();
        boolean grows = held < mostOfOne
                && advance.moves().stream().anyMatch(move -> !own.kept.containsKey(keyOf(advance, move)));
        int all = byOwner.values().stream().mapToInt(share -> share.kept.size()).sum();
        if (grows && held >= SHARE_OF_FREE_ROOM * (capacity - all)) {
            throw new TercetException(
                    ErrorCode.BUFFERS_FULL,
                    "this token's name has no room for another offset: it has " + held + " of the " + all
                            + " that its lane keeps; use fewer groups and partitions, or another site");
        }
    }

    void stamped(Offsets.Advance advance) {
        Share own = byOwner.computeIfAbsent(advance.owner(), _ -> new Share());
        advance.moves().forEach(move -> own.moving.put(keyOf(advance, move), move.to()));
    }

    void withdrawn(Offsets.Advance advance) {
        advance.moves().forEach(move -> shareOf(advance.owner()).moving.remove(keyOf(advance, move)));
    }

    /** Takes the batches in the order of the lane's log. */
    void confirmed(Offsets.Advance advance, long content, long epoch) {
        Share own = byOwner.computeIfAbsent(advance.owner(), _ -> new Share());
        for (Offsets.Move move : advance.moves()) {
            Kept moved = new Kept(
                    keyOf(advance, move), move.to(), epoch, advance.owner(), advance.owner() == null ? null : content);
            own.moving.remove(moved.key);
            put(own.kept, moved);
            put(own.unsaved, moved);
        }
    }

    /** Format 11 took texts that are no Unicode, and that no reply can hold. */
    List<Kept> in(String topic) {
        return byOwner.values().stream()
                .flatMap(share -> share.kept.values().stream())
                .filter(one -> one.key.topic.equals(topic))
                .filter(one -> one.owner != null || (Offsets.isText(one.key.group) && Offsets.isText(one.offset)))
                .toList();
    }

    boolean isEmpty() {
        return byOwner.values().stream().allMatch(share -> share.kept.isEmpty());
    }

    boolean hasUnsaved() {
        return byOwner.values().stream().anyMatch(share -> !share.unsaved.isEmpty());
    }

    /** The offsets that have moved since the last call, in a list for each owner. */
    List<List<Kept>> takeUnsaved() {
        List<List<Kept>> lists = new ArrayList<>();
        for (Share share : byOwner.values()) {
            if (!share.unsaved.isEmpty()) {
                lists.add(List.copyOf(share.unsaved.values()));
                share.unsaved.clear();
            }
        }
        return lists;
    }

    /** The hash of a small batch could confirm a guess at its numbers, so it is kept no longer than a receipt. */
    void forgetContentsBelow(long epoch) {
        for (Share share : byOwner.values()) {
            share.kept.replaceAll((key, one) -> one.content == null || one.epoch >= epoch
                    ? one
                    : new Kept(key, one.offset, one.epoch, one.owner, null));
        }
    }

    /** A list for each owner. */
    List<List<Kept>> all() {
        return byOwner.values().stream()
                .map(share -> List.copyOf(share.kept.values()))
                .toList();
    }

    /** Takes the offsets in the order of the receipts' log. */
    void restore(Kept one) {
        put(byOwner.computeIfAbsent(one.owner, _ -> new Share()).kept, one);
    }

    private @Nullable Kept find(Offsets.Advance advance, Offsets.Move move) {
        Key key = keyOf(advance, move);
        Kept own = shareOf(advance.owner()).kept.get(key);
        return own != null ? own : shareOf(null).kept.get(key);
    }

    private Share shareOf(@Nullable String owner) {
        return Objects.requireNonNullElseGet(byOwner.get(owner), Share::new);
    }

    private void put(SequencedMap<Key, Kept> offsets, Kept one) {
        offsets.putLast(one.key, one);
        if (offsets.size() > mostOfOne) {
            offsets.pollFirstEntry();
        }
    }

    private static boolean isAt(@Nullable Kept kept, @Nullable String offset) {
        return kept != null && kept.offset.equals(offset);
    }

    private static Key keyOf(Offsets.Advance advance, Offsets.Move move) {
        return new Key(advance.topic(), advance.group(), move.partition());
    }
}
