package dev.tercet.tally;

import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which one tally catches up from another, or repairs itself. All replicas of a part give a subscriber the
 * same id, so the entries of their logs are the same bytes.
 */
final class ReplicaCopy {
    /**
     * @param after the epoch of the caller's last entry
     * @param burstBytes the stream breaks off after the tail that takes it to this size
     */
    record AskEntries(Part part, long after, long burstBytes) {}

    /**
     * Asks for each tail as soon as there is one. The stream ends if the sender did not come to the same entry.
     *
     * @param after the epoch of the caller's last entry, whose digest is given
     * @param applied the caller has no other entry through this epoch
     */
    record AskToFollow(Part part, long after, long digest, long applied) {}

    /**
     * The next entries. A tail without any ends the stream. A {@linkplain OtherTallies#isLarge large} entry comes alone, and
     * as its header only.
     *
     * @param through there are no other entries through this epoch
     */
    record Tail(List<byte[]> entries, long through) {
        long bytes() {
            return entries.stream().mapToLong(entry -> entry.length).sum();
        }

        Optional<Entry> large() {
            return entries.size() == 1 && entries.getFirst().length == Entry.HEADER_BYTES
                    ? Optional.of(Entry.decode(entries.getFirst())).filter(entry -> entry.bytes() > Entry.HEADER_BYTES)
                    : Optional.empty();
        }

        static Tail of(List<byte[]> entries) {
            return new Tail(entries, Entry.decode(entries.getLast()).epoch());
        }
    }

    /** The blocks of the entry with this header come in pieces, as a section does. */
    record AskBlocks(Part part, byte[] header, long bytesPerMilli) {}

    /** @param bytesPerMilli the sender's pace, or 0 for none. A section cannot be asked for in bursts, since it cannot be resumed. */
    record AskSection(Part part, Snapshot.Section section, boolean isLive, long bytesPerMilli) {}

    /** The next bytes of a section. A piece without any ends the stream, and says at which epoch the section ended. */
    record Piece(byte[] bytes, long ended) {}

    record Inventories(List<Inventory> inventories) {}

    record AskHistory(Part part, long from, long until) {}

    /** {@link Interval}s as they are stored, with their checksums. */
    record History(byte[] bytes) {}

    /** @param through the caller needs a list that reaches this epoch */
    record AskDays(Part part, long through) {}

    /**
     * @param list the sender's, whether or not it has all its files
     * @param neededThrough see {@link Days#neededThrough}
     */
    record DayOffer(@Nullable DayList list, long neededThrough, boolean isWhole) {}

    /** The file comes in pieces, as a section does. It has none if the sender lacks it. */
    record AskDayFile(Part part, DayFile file, long bytesPerMilli) {}

    static final Rpc<AskDays, DayOffer> DAY_OFFER = new Rpc<>("tally.day-offer", AskDays.class, DayOffer.class);
    static final Rpc<AskDayFile, Piece> DAY_FILE = new Rpc<>("tally.day-file", AskDayFile.class, Piece.class);
    static final Rpc<AskEntries, Tail> ENTRIES = new Rpc<>("tally.entries", AskEntries.class, Tail.class);
    static final Rpc<AskBlocks, Piece> BLOCKS = new Rpc<>("tally.blocks", AskBlocks.class, Piece.class);
    static final Rpc<AskToFollow, Tail> FOLLOW = new Rpc<>("tally.follow", AskToFollow.class, Tail.class);
    static final Rpc<AskSection, Piece> SECTION = new Rpc<>("tally.section", AskSection.class, Piece.class);
    static final Rpc<Part, Inventories> INVENTORY = new Rpc<>("tally.inventory", Part.class, Inventories.class);
    static final Rpc<AskHistory, History> HISTORY = new Rpc<>("tally.history", AskHistory.class, History.class);

    private ReplicaCopy() {}
}
