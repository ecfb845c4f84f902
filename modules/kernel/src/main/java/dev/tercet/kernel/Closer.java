package dev.tercet.kernel;

import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One thread's share of an epoch's intersections. It only reads the graph, which already has the epoch's edges. */
final class Closer {
    /** Longer walks are cut into pieces of this many cells, for all threads to share. */
    private static final int PIECE_CELLS = 1 << 14;

    private static final int RUN_CELLS = 512;
    private static final int MARK_BITS = 10;

    final Purse purse;
    final List<Piece> pieces = new ArrayList<>();
    long triangles;
    long edges;
    long probes;

    private final Table graph;
    private final BigRows bigRows;
    private final Keys keys;
    private final Duties duties;
    private final long[] endKeys = new long[Table.GROUP];
    private final long[] rows = new long[Table.GROUP + 1];
    private final long[] passed = new long[RUN_CELLS + 1];
    /** For a short row being probed: by hash, one more than the cell of the last entry with that hash. */
    private final byte[] marks = new byte[1 << MARK_BITS];
    /** By cell: the mark that it replaced. */
    private final byte[] earlier = new byte[Row.MAX_SHORT];

    private Row walked = new Row();
    private Row probed = new Row();
    private long walkedEnd;
    private long probedEnd;
    private int apexHomes;

    /** Part of the intersection for an edge between two hubs. */
    record Piece(long u, long v, int fromCell) {}

    Closer(Table graph, BigRows bigRows, Keys keys, Duties duties) {
        this.graph = graph;
        this.bigRows = bigRows;
        this.keys = keys;
        this.duties = duties;
        purse = new Purse(keys);
    }

    void open(int epochEdges) {
        triangles = 0;
        edges = 0;
        probes = 0;
        pieces.clear();
        purse.open(epochEdges);
    }

    /** Credits these edges, but for the pieces that it sets aside. */
    void close(Edges fresh, int from, int to) {
        for (; from < to; from += Table.GROUP / 2) {
            int count = Math.min(Table.GROUP / 2, to - from);
            for (int i = 0; i < count; i++) {
                endKeys[2 * i] = keys.of(fresh.first(from + i));
                endKeys[2 * i + 1] = keys.of(fresh.second(from + i));
            }
            graph.findAll(endKeys, 2 * count, rows);
            probes += 2 * count;
            for (int i = 0; i < count; i++) {
                closeEdge(fresh.first(from + i), fresh.second(from + i), 2 * i);
            }
        }
    }

    void close(Piece piece) {
        long uKey = keys.of(piece.u());
        long vKey = keys.of(piece.v());
        apexHomes = duties.apexHomes(duties.home(piece.u()), duties.home(piece.v()));
        face(piece.u(), graph.find(uKey), piece.v(), graph.find(vKey));
        long closed = walk(piece.fromCell(), Math.min(walked.cellCount - piece.fromCell(), PIECE_CELLS));
        triangles += closed;
        purse.creditEnd(uKey, closed, 0);
        purse.creditEnd(vKey, closed, 0);
    }

    private void closeEdge(long u, long v, int at) {
        int uHome = duties.home(u);
        int vHome = duties.home(v);
        long closed = 0;
        if (rows[at] != 0 && rows[at + 1] != 0) {
            apexHomes = duties.apexHomes(uHome, vHome);
            face(u, rows[at], v, rows[at + 1]);
            if (probed.block == 0) {
                closed = matchShort();
            } else if (walked.cellCount <= PIECE_CELLS) {
                closed = walk(0, walked.cellCount);
            } else {
                for (int cell = 0; cell < walked.cellCount; cell += PIECE_CELLS) {
                    pieces.add(new Piece(u, v, cell));
                }
            }
        }
        int here = duties.isHere(v) ? 1 : 0;
        triangles += closed;
        edges += here & duties.edges(uHome, vHome);
        purse.creditEnd(endKeys[at], closed, here & duties.contacts(uHome, vHome));
        purse.creditEnd(endKeys[at + 1], closed, here & duties.contacts(vHome, uHome));
    }

    /** Chooses to walk the shorter row, so that an edge to a hub costs the other end's degree. */
    private void face(long u, long uRow, long v, long vRow) {
        walkedEnd = u;
        probedEnd = v;
        if (walked.view(uRow).cellCount > probed.view(vRow).cellCount) {
            Row longer = walked;
            walked = probed;
            probed = longer;
            walkedEnd = v;
            probedEnd = u;
        }
    }

    private int matchShort() {
        for (int cell = 0; cell < walked.cellCount; cell++) {
            int hash = markHash(walked.entry(cell));
            earlier[cell] = marks[hash];
            marks[hash] = (byte) (cell + 1);
        }
        int size = 0;
        for (int cell = 0; cell < probed.cellCount; cell++) {
            long entry = probed.entry(cell);
            passed[size] = entry;
            size += -marks[markHash(entry)] >>> 31;
        }
        int closed = 0;
        for (int i = 0; i < size; i++) {
            for (int mark = marks[markHash(passed[i])]; mark != 0; mark = earlier[mark - 1]) {
                long entry = walked.entry(mark - 1);
                if (Entry.sameNumber(entry, passed[i])) {
                    closed += credit(entry, passed[i]);
                }
            }
        }
        Arrays.fill(marks, (byte) 0);
        probes += walked.cellCount + probed.cellCount;
        return closed;
    }

    private int walk(int from, int cells) {
        int closed = 0;
        for (int done = 0; done < cells; done += RUN_CELLS) {
            int count = Math.min(RUN_CELLS, cells - done);
            int size = bigRows.filter(probed.block, walked.address(from + done), count, walked.width, passed);
            long touched = 0;
            for (int i = 0; i < size; i++) {
                touched += Raw.getByte(bigRows.home(probed.block, passed[i]));
            }
            passed[RUN_CELLS] = touched;
            for (int i = 0; i < size; i++) {
                long found = passed[i] == 0 ? 0 : bigRows.find(probed.block, passed[i]);
                if (found != 0) {
                    closed += credit(passed[i], found);
                }
            }
        }
        probes += cells;
        return closed;
    }

    /** Credits a common neighbour if the edge in hand is the triangle's last and the triple is ours. Returns 1 if so. */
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
