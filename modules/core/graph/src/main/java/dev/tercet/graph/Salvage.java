package dev.tercet.graph;

import dev.tercet.graph.DamagedFile.Hole;
import dev.tercet.graph.Excerpt.Place;
import dev.tercet.model.Dates;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Writes a damaged shard file again, with the help of a <i>donor</i>: a file of the same shard from another epoch, which
 * may be damaged elsewhere. The lost entries are the donor's in the same range, edited by the changes in between.
 *
 * <p>The caller reads {@link #survey}, then {@link #donor} and the changes, then {@link #merge}, and calls {@link #finish}.
 * A step fails with CORRUPT if this donor cannot help.
 */
public final class Salvage {
    /** What is lost is put together on the heap, and this bounds that to 400 MB. */
    private static final int MAX_CELLS = 1 << 24;

    private final FileIdentity identity;
    private final int pages;
    private final byte[] lastPage;
    private final DamagedFile survey;
    private final ShardWriter writer;
    private final TreeMap<Place, Place> holes = new TreeMap<>();
    /** The lost entries, each with an edit (see {@link Value}): first the donor's, and then the changes in their order. */
    private final Entries cells = new Entries();

    private final LongList edits = new LongList();
    private final Dates kept;
    private int donated;
    private boolean donorIsLater;

    /** For the cells once they are sorted, the places of their edits. */
    private int[] order = {};

    private int nextCell;

    /** @param kept what a file of this identity keeps of the dates. A donor must have kept as much. */
    public Salvage(FileIdentity identity, Dates kept, int pages, byte[] lastPage, PageSink sink) {
        this.kept = kept;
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
        donorIsLater = donor.epoch() > identity.epoch();
        return new DamagedFile(donor, donorPages, donorLastPage, (key, number, value) -> {
            edit(key, number, Value.gain(value));
            donated = edits.size;
        });
    }

    /** @param donor read to its end */
    public void requireCover(DamagedFile donor) {
        List<Hole> own = survey.holes();
        Corrupt.unless(
                donor.holes().stream().noneMatch(hole -> own.stream().anyMatch(hole::overlaps)),
                "both files have lost the same entries");
    }

    /** Takes the shard's changes between the two files' epochs, in the order of the log. */
    public void add(Changes changes) {
        Changes loose = changes.loose();
        long[] more = loose.edits(donorIsLater);
        for (int i = 0; i < more.length; i++) {
            edit(loose.edited().key(i), loose.edited().neighbour(i), more[i]);
        }
    }

    /** A second pass through the damaged file, which writes the new one. */
    public DamagedFile merge() {
        order = new EntrySort(cells).run();
        return new DamagedFile(identity, pages, lastPage, (key, number, value) -> {
            writeCellsBefore(key, number);
            writer.add(key, number, value);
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

    private void edit(long key, long number, long edit) {
        Place place = new Place(key, number);
        Map.Entry<Place, Place> hole = holes.lowerEntry(place);
        if (hole != null && place.compareTo(hole.getValue()) < 0) {
            Corrupt.unless(cells.size() < MAX_CELLS, "too much of the file is lost");
            cells.add(key, number);
            edits.add(edit);
        }
    }

    private void writeCellsBefore(long endKey, long endNumber) {
        while (nextCell < cells.size()) {
            long key = cells.key(nextCell);
            long number = cells.neighbour(nextCell);
            if (key > endKey || key == endKey && number > endNumber) {
                return;
            }
            long state = order[nextCell] < donated ? edits.values[order[nextCell++]] : 0;
            int first = nextCell;
            while (nextCell < cells.size() && cells.key(nextCell) == key && cells.neighbour(nextCell) == number) {
                nextCell++;
            }
            for (int i = 0; i < nextCell - first; i++) {
                state = Value.then(state, edits.values[order[donorIsLater ? nextCell - 1 - i : first + i]]);
            }
            if (Value.isPresent(state)) {
                writer.add(key, number, Value.faded(state, kept));
            }
        }
    }
}
