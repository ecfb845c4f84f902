package dev.tercet.kernel;

import java.util.Arrays;

/** Finds the wedges that one fresh edge closes, and credits their apexes. One for each thread. */
final class Wedges {
    private static final int RUN_CELLS = 1024;
    private static final int MARK_BITS = 10;

    /** The shorter row, so that an edge to a hub costs the other end's degree. */
    final Row walked = new Row();

    final Row probed = new Row();
    final HotRow hot;
    long probedEnd;
    long walkedEnd;
    long probes;

    private final BigRows bigRows;
    private final Duties duties;
    private final Purse purse;
    private final long[] passed = new long[RUN_CELLS];
    private final long[] outcomes = new long[RUN_CELLS];
    private final long[] hits = new long[2 * RUN_CELLS];
    private final long[] passedBits = new long[RUN_CELLS / Long.SIZE];
    /** For two short rows: by hash, one more than the last walked cell with that hash. */
    private final byte[] marks = new byte[1 << MARK_BITS];
    /** By walked cell: the mark that it replaced. */
    private final byte[] earlier = new byte[Row.MAX_SHORT];

    private int apexHomes;

    Wedges(BigRows bigRows, Duties duties, Purse purse, long salt) {
        hot = new HotRow(salt);
        this.bigRows = bigRows;
        this.duties = duties;
        this.purse = purse;
    }

    /** Takes up an edge, given its ends' rows. */
    void face(long u, long uRow, long v, long vRow, int apexHomes) {
        this.apexHomes = apexHomes;
        boolean walkU = Row.cellCount(uRow) <= Row.cellCount(vRow);
        walked.view(walkU ? uRow : vRow);
        probed.view(walkU ? vRow : uRow);
        walkedEnd = walkU ? u : v;
        probedEnd = walkU ? v : u;
    }

    /** For two short rows. Returns the triangles credited. */
    int match() {
        for (int cell = 0; cell < walked.cellCount; cell++) {
            int hash = markHash(walked.entry(cell));
            earlier[cell] = marks[hash];
            marks[hash] = (byte) (cell + 1);
        }
        long marked = 0;
        for (int cell = 0; cell < probed.cellCount; cell++) {
            marked |= (long) (-marks[markHash(probed.entry(cell))] >>> 31) << cell;
        }
        int closed = 0;
        for (; marked != 0; marked &= marked - 1) {
            long candidate = probed.entry(Long.numberOfTrailingZeros(marked));
            for (int mark = marks[markHash(candidate)]; mark != 0; mark = earlier[mark - 1]) {
                long entry = walked.entry(mark - 1);
                if (Entry.sameNumber(entry, candidate)) {
                    closed += credit(entry, candidate);
                }
            }
        }
        Arrays.fill(marks, (byte) 0);
        probes += walked.cellCount + probed.cellCount;
        return closed;
    }

    /** For these cells of the walked row, if the probed row is long. Returns the triangles credited. */
    int walk(int from, int cells) {
        int closed = 0;
        for (int done = 0; done < cells; done += RUN_CELLS) {
            closed += creditHits(find(from + done, Math.min(RUN_CELLS, cells - done)));
        }
        probes += cells;
        return closed;
    }

    /** Fills {@link #hits}, and returns its length. */
    private int find(int from, int cells) {
        if (hot.holds(probed)) {
            return hot.findAll(walked, from, cells, hits);
        }
        return bigRows.findAll(probed.block, passed, filter(from, cells), outcomes, hits);
    }

    /** Copies out the walked entries that pass the probed row's filter, and returns how many there are. */
    private int filter(int from, int cells) {
        int words = Math.ceilDiv(cells, Long.SIZE);
        for (int word = 0; word < words; word++) {
            int done = word * Long.SIZE;
            passedBits[word] = bigRows.filter(
                    probed.block, walked.address(from + done), Math.min(Long.SIZE, cells - done), walked.width);
        }
        int size = 0;
        for (int word = 0; word < words; word++) {
            for (long bits = passedBits[word]; bits != 0; bits &= bits - 1) {
                long entry = walked.entry(from + word * Long.SIZE + Long.numberOfTrailingZeros(bits));
                if (entry != 0) {
                    passed[size++] = entry;
                }
            }
        }
        return size;
    }

    private int creditHits(int length) {
        int closed = 0;
        for (int i = 0; i < length; i += 2) {
            closed += credit(hits[i], hits[i + 1]);
        }
        return closed;
    }

    /**
     * Credits a common neighbour if the edge in hand is the triangle's last and the triple is ours. Returns 1 if so.
     */
    private int credit(long walkedEntry, long probedEntry) {
        long apex = Entry.number(walkedEntry);
        if (Entry.precedes(walkedEntry, probedEnd)
                && Entry.precedes(probedEntry, walkedEnd)
                && duties.owns(apexHomes, apex)) {
            purse.creditApex(apex);
            return 1;
        }
        return 0;
    }

    private static int markHash(long entry) {
        return (int) (Entry.number(entry) * 0x9e3779b97f4a7c15L >>> (Long.SIZE - MARK_BITS));
    }
}
