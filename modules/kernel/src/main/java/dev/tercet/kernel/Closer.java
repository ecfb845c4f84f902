package dev.tercet.kernel;

import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.List;

/**
 * One thread's share of an epoch's intersections. It only reads the graph, which already has the epoch's edges.
 *
 * <p>An edge with a short row at either end is closed at once. One between long rows is set aside, to be closed along
 * with others that probe the same row while it is in cache; or, if both rows are huge, in pieces by all threads.
 */
final class Closer {
    static final int GROUP_EDGES = Table.GROUP / 2;

    private static final int PIECE_CELLS = 1 << 15;

    final Purse purse;
    /** The keys of the probed and the walked end of each edge set aside. */
    final Bins heavy = new Bins();

    final List<Piece> pieces = new ArrayList<>();
    long triangles;
    long edges;

    private final Table graph;
    private final BigRows bigRows;
    private final Keys keys;
    private final Duties duties;
    private final Wedges wedges;
    private final Prefetch prefetch = new Prefetch();
    private final long[] endKeys = new long[Table.GROUP];
    private final long[] rows = new long[Table.GROUP];

    record Piece(long uKey, long vKey, int fromCell) {}

    Closer(Table graph, BigRows bigRows, Keys keys, Duties duties) {
        this.graph = graph;
        this.bigRows = bigRows;
        this.keys = keys;
        this.duties = duties;
        purse = new Purse(keys);
        wedges = new Wedges(bigRows, duties, purse);
    }

    void open(int epochEdges) {
        triangles = 0;
        edges = 0;
        wedges.probes = 0;
        pieces.clear();
        purse.open(epochEdges);
    }

    long probes() {
        return wedges.probes;
    }

    /** Credits a group of edges, but for the triangles of those that it sets aside. */
    void close(Edges fresh, int from, int count) {
        for (int i = 0; i < count; i++) {
            endKeys[2 * i] = keys.of(fresh.first(from + i));
            endKeys[2 * i + 1] = keys.of(fresh.second(from + i));
        }
        graph.findAll(endKeys, 0, 2 * count, rows, prefetch);
        prefetchFilters(2 * count);
        for (int i = 0; i < count; i++) {
            closeEdge(fresh.first(from + i), fresh.second(from + i), 2 * i);
        }
        purse.tidy();
    }

    /** Credits a group of the edges that were set aside. */
    void closeHeavy(long[] pairs, int from, int count) {
        graph.findAll(pairs, 2 * from, 2 * count, rows, prefetch);
        for (int i = 0; i < count; i++) {
            walk(pairs[2 * (from + i)], rows[2 * i], pairs[2 * (from + i) + 1], rows[2 * i + 1], 0);
        }
    }

    void close(Piece piece) {
        walk(piece.uKey(), graph.find(piece.uKey()), piece.vKey(), graph.find(piece.vKey()), piece.fromCell());
    }

    /** Where a short row meets a long one. */
    private void prefetchFilters(int ends) {
        for (int end = 0; end < ends; end++) {
            long block = rows[end] == 0 ? 0 : Row.block(rows[end]);
            if (block != 0 && rows[end ^ 1] != 0 && Row.block(rows[end ^ 1]) == 0) {
                Row row = wedges.walked.view(rows[end ^ 1]);
                for (int cell = 0; cell < row.cellCount; cell++) {
                    prefetch.add(bigRows.filterWord(block, row.entry(cell)));
                }
            }
        }
        prefetch.run();
    }

    private void closeEdge(long u, long v, int at) {
        int uHome = duties.home(u);
        int vHome = duties.home(v);
        int closed = 0;
        if (rows[at] != 0 && rows[at + 1] != 0) {
            wedges.face(u, rows[at], v, rows[at + 1], duties.apexHomes(uHome, vHome));
            if (wedges.probed.block == 0) {
                closed = wedges.match();
            } else if (wedges.walked.block == 0) {
                closed = wedges.walk(0, wedges.walked.cellCount);
            } else {
                setAside(keys.of(wedges.probedEnd), keys.of(wedges.walkedEnd), wedges.walked.cellCount);
            }
        }
        int here = duties.isHere(v) ? 1 : 0;
        triangles += closed;
        edges += here & duties.edges(uHome, vHome);
        purse.creditEnd(endKeys[at], closed, here & duties.contacts(uHome, vHome));
        purse.creditEnd(endKeys[at + 1], closed, here & duties.contacts(vHome, uHome));
    }

    private void setAside(long probedKey, long walkedKey, int cells) {
        if (cells <= PIECE_CELLS) {
            heavy.add(probedKey, walkedKey);
            return;
        }
        for (int cell = 0; cell < cells; cell += PIECE_CELLS) {
            pieces.add(new Piece(probedKey, walkedKey, cell));
        }
    }

    private void walk(long uKey, long uRow, long vKey, long vRow, int fromCell) {
        long u = keys.number(uKey);
        long v = keys.number(vKey);
        wedges.face(v, vRow, u, uRow, duties.apexHomes(duties.home(u), duties.home(v)));
        int cells = Math.min(wedges.walked.cellCount - fromCell, PIECE_CELLS);
        prefetch.addRange(wedges.walked.address(fromCell), wedges.walked.address(fromCell + cells));
        prefetch.run();
        int closed = wedges.walk(fromCell, cells);
        triangles += closed;
        purse.creditEnd(uKey, closed, 0);
        purse.creditEnd(vKey, closed, 0);
        purse.tidy();
    }
}
