package dev.tercet.kernel;

import dev.tercet.model.Edges;
import java.util.ArrayList;
import java.util.List;

/**
 * One thread's share of an epoch's intersections. The graph's busy rows already have the epoch's edges. Nothing in it
 * moves meanwhile, and the only writes settle a sifted entry in a row that no other edge reads.
 *
 * <p>An edge with a short row at either end is closed at once. One between long rows is set aside, to be closed along
 * with others that probe the same row while it is in cache; or, if both rows are huge, in pieces by all threads.
 */
final class Intersector {
    static final int GROUP_EDGES = Table.GROUP / 2;

    private static final int PIECE_CELLS = 1 << 15;
    private static final int FETCHED_CELLS = 4096;

    final Purse purse;
    final Heavy heavy = new Heavy();
    final List<Piece> pieces = new ArrayList<>();
    long triangles;
    long edges;
    boolean metUnsifted;

    private final Table graph;
    private final BigRows bigRows;
    private final Keys keys;
    private final Duties duties;
    private final Wedges wedges;
    private final Prefetch prefetch = new Prefetch();
    private final Pairs inLongRows = new Pairs();
    private final long[] endKeys = new long[Table.GROUP];
    private final long[] rows = new long[Table.GROUP];

    @SuppressWarnings("NullAway.Init")
    private BusyRows busy;

    record Piece(long uKey, long vKey, int fromCell) {}

    Intersector(Table graph, BigRows bigRows, Keys keys, Duties duties) {
        this.graph = graph;
        this.bigRows = bigRows;
        this.keys = keys;
        this.duties = duties;
        purse = new Purse(keys);
        wedges = new Wedges(bigRows, duties, purse, keys.salt());
    }

    void open(int epochEdges, BusyRows busy) {
        this.busy = busy;
        metUnsifted = false;
        triangles = 0;
        edges = 0;
        wedges.probes = 0;
        wedges.hot.forget();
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
        settleSifted(fresh, from, count);
        for (int i = 0; i < count; i++) {
            closeEdge(fresh.first(from + i), fresh.second(from + i), 2 * i);
        }
        purse.tidy();
    }

    /** Credits a share of the edges that were set aside. */
    void close(List<Heavy> all, Heavy.Share share) {
        heavy.take(all, share);
        long[] ends = heavy.ends.longs;
        for (int from = 0; from < share.count(); from += GROUP_EDGES) {
            int count = Math.min(GROUP_EDGES, share.count() - from);
            graph.findAll(ends, 2 * from, 2 * count, rows, prefetch);
            for (int i = 0, fetched = 0; i < count; i++) {
                if (i == fetched) {
                    fetched = prefetchWalked(i, count);
                }
                wedges.hot.consider(wedges.probed.view(rows[2 * i]), heavy.probesFrom(share, from + i), prefetch);
                walk(ends[2 * (from + i)], rows[2 * i], ends[2 * (from + i) + 1], rows[2 * i + 1], 0);
            }
        }
    }

    void close(Piece piece) {
        long walkedRow = graph.find(piece.vKey());
        Row row = wedges.walked.view(walkedRow);
        int toCell = Math.min(row.cellCount, piece.fromCell() + PIECE_CELLS);
        prefetch.addRange(row.address(piece.fromCell()), row.address(toCell));
        prefetch.run();
        walk(piece.uKey(), graph.find(piece.uKey()), piece.vKey(), walkedRow, piece.fromCell());
    }

    /** Fetches the walked rows of the next few edges together. Returns the first edge that it left out. */
    private int prefetchWalked(int edge, int edges) {
        for (int cells = 0; edge < edges && cells < FETCHED_CELLS; edge++) {
            Row row = wedges.walked.view(rows[2 * edge + 1]);
            prefetch.addRange(row.address(0), row.address(row.cellCount));
            cells += row.cellCount;
        }
        prefetch.run();
        return edge;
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

    /** Settles the entries that sifting left in the smaller numbers' rows, which spares each a look-up of its own. */
    private void settleSifted(Edges fresh, int from, int count) {
        for (int i = 0; i < count; i++) {
            long row = rows[2 * i];
            long entry = Entry.of(fresh.second(from + i), Entry.SETTLED);
            if (!duties.isHere(Entry.number(entry))) {
                continue;
            }
            if (row == 0) {
                metUnsifted = true;
            } else if (Row.block(row) == 0) {
                Row view = wedges.walked.view(row);
                settle(Row.scan(view.cells, view.cellCount, view.width, entry));
            } else if (!busy.has(endKeys[2 * i])) {
                inLongRows.add(Row.block(row), entry);
                prefetch.add(bigRows.home(Row.block(row), entry));
            }
        }
        prefetch.run();
        for (int i = 0; i < inLongRows.length; i += 2) {
            long block = inLongRows.longs[i];
            long slot = bigRows.seek(block, inLongRows.longs[i + 1]);
            settle(Raw.get(slot, BigRows.width(block)) == 0 ? 0 : slot);
        }
        inLongRows.clear();
    }

    /** @param cell 0 if the row lacks the entry */
    private void settle(long cell) {
        if (cell == 0) {
            metUnsifted = true;
            return;
        }
        switch (Entry.state(Raw.getByte(cell))) {
            case Entry.SETTLED -> throw new IllegalStateException("an edge was applied twice");
            case Entry.SIFTED -> Entry.settle(cell);
            default -> {}
        }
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
            heavy.setAside(probedKey, walkedKey, cells);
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
        int closed = wedges.walk(fromCell, cells);
        triangles += closed;
        purse.creditEnd(uKey, closed, 0);
        purse.creditEnd(vKey, closed, 0);
        purse.tidy();
    }
}
