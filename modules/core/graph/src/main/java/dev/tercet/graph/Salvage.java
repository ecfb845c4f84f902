package dev.tercet.graph;

import dev.tercet.graph.DamagedFile.Hole;
import dev.tercet.graph.Excerpt.Place;
import dev.tercet.model.PairSort;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes a damaged shard file again, with the help of a <i>donor</i>: a file of the same shard from another epoch, which
 * may be damaged elsewhere. The lost entries are the donor's in the same range, flipped by the changes in between.
 *
 * <p>The caller reads {@link #survey}, then {@link #donor} and the changes, then {@link #merge}, and calls {@link #finish}.
 * A step fails with CORRUPT if this donor cannot help.
 */
public final class Salvage {
    /** What is lost is put together on the heap, and this bounds that to 256 MB. */
    private static final int MAX_CELLS = 1 << 24;

    private static final int PRESENT = 1 << Ages.BITS;
    private static final int STATE_BITS = Ages.BITS + 1;

    private final FileIdentity identity;
    private final int pages;
    private final byte[] lastPage;
    private final DamagedFile survey;
    private final ShardWriter writer;
    private final TreeMap<Place, Place> holes = new TreeMap<>();
    /** Pairs of a key, and a neighbour followed by the bits of its state that flip. */
    private final LongList cells = new LongList();

    private final long[] neighbour = new long[1];
    private final byte[] age = new byte[1];
    private int nextCell;

    public Salvage(FileIdentity identity, int pages, byte[] lastPage, PageSink sink) {
        this.identity = identity;
        this.pages = pages;
        this.lastPage = lastPage;
        this.survey = new DamagedFile(identity, pages, lastPage, (_, _, _) -> {});
        this.writer = new ShardWriter(identity, sink);
    }

    /** A first pass through the damaged file, which finds its holes. */
    public DamagedFile survey() {
        return survey;
    }

    /** False if only the fences are damaged. */
    public boolean needsDonor() {
        return !survey.holes().isEmpty();
    }

    public DamagedFile donor(FileIdentity donor, int donorPages, byte[] donorLastPage) {
        survey.holes().forEach(hole -> holes.put(hole.after(), hole.before()));
        return new DamagedFile(
                donor, donorPages, donorLastPage, (key, number, itsAge) -> flip(key, number, PRESENT | itsAge));
    }

    /** @param donor read to its end */
    public void requireCover(DamagedFile donor) {
        List<Hole> own = survey.holes();
        Corrupt.unless(
                donor.holes().stream().noneMatch(hole -> own.stream().anyMatch(hole::overlaps)),
                "both files have lost the same entries");
    }

    /** Takes the shard's changes between the two files' epochs, in any order. */
    public void add(Changes changes) {
        changes.forEach((key, number) -> flip(key, number, PRESENT));
        Entries ages = changes.isOfAges() ? changes.ageCells() : new Entries();
        for (int i = 0; i < ages.size(); i++) {
            flip(ages.key(i), ages.neighbour(i) >>> Ages.BITS, (int) ages.neighbour(i) & Ages.MASK);
        }
    }

    /** A second pass through the damaged file, which writes the new one. */
    public DamagedFile merge() {
        PairSort.sort(cells.values, cells.size / 2);
        return new DamagedFile(identity, pages, lastPage, (key, number, itsAge) -> {
            writeCellsBefore(key, number);
            write(key, number, itsAge);
        });
    }

    /** @param merged read to its end */
    public void finish(DamagedFile merged) {
        writeCellsBefore(Long.MAX_VALUE, 0);
        Digest expected = survey.digest();
        Corrupt.unless(
                merged.holes().equals(survey.holes()) && (expected == null || expected.equals(writer.digest())),
                "what was salvaged does not match the file's checksum");
        writer.finish();
    }

    private void flip(long key, long number, int state) {
        Place place = new Place(key, number);
        Map.Entry<Place, Place> hole = holes.lowerEntry(place);
        if (hole != null && place.compareTo(hole.getValue()) < 0) {
            Corrupt.unless(cells.size < 2 * MAX_CELLS, "too much of the file is lost");
            cells.add(key);
            cells.add(number << STATE_BITS | state);
        }
    }

    private void writeCellsBefore(long endKey, long endNumber) {
        while (nextCell < cells.size) {
            long key = cells.values[nextCell];
            long number = cells.values[nextCell + 1] >>> STATE_BITS;
            if (key > endKey || key == endKey && number > endNumber) {
                return;
            }
            int state = 0;
            for (; isCellOf(key, number); nextCell += 2) {
                state ^= (int) cells.values[nextCell + 1];
            }
            if ((state & PRESENT) != 0) {
                write(key, number, state & Ages.MASK);
            }
        }
    }

    private boolean isCellOf(long key, long number) {
        return nextCell < cells.size
                && cells.values[nextCell] == key
                && cells.values[nextCell + 1] >>> STATE_BITS == number;
    }

    private void write(long key, long number, int itsAge) {
        neighbour[0] = number;
        age[0] = (byte) itsAge;
        writer.add(key, neighbour, age, 0, 1);
    }
}
