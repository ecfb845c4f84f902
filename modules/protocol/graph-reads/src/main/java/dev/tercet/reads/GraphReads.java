package dev.tercet.reads;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Membership;
import dev.tercet.model.Homes;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.store.PartStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Serves {@link GraphCalls} on one node: for a whole duty by asking its parts, and for a part from the replica here. */
public final class GraphReads {
    private final Platform platform;
    private final ClusterState state;
    private final ReadBudget budget;
    private final RowRoom rowRoom;
    private final Network network;
    private final GraphClient client;
    private final Function<Part, PartStore> stores;
    private final Map<Part, PartReader> readers = new HashMap<>();

    /** @param stores fails with NOT_READY for a part that is not running here */
    public GraphReads(Platform platform, Membership membership, Function<Part, PartStore> stores) {
        this.platform = platform;
        this.state = membership.state();
        this.budget = membership.readBudget();
        this.rowRoom = new RowRoom(platform, budget);
        this.network = membership.network();
        this.client = new GraphClient(platform, membership);
        this.stores = stores;
    }

    public void start() {
        network.serve(RowQuestion.RPC, ask -> reader(ask.part()).rows(ask.question()));
        network.serve(GraphCalls.SCAN, ask -> reader(ask.part()).edges(ask));
        network.serve(GraphCalls.AGES, ask -> reader(ask.part()).edgesWithAges(ask));
        network.serve(GraphCalls.CHANGES, ask -> reader(ask.upTo().part()).changes(ask));
        network.serve(
                GraphCalls.CHANGES_IN_WHOLE_EPOCHS,
                ask -> reader(ask.upTo().part()).changesInWholeEpochs(ask));
        network.serve(GraphCalls.TRIANGLES, this::triangles);
        network.serve(GraphCalls.EDGES, ask -> edges(ask, list -> list));
        network.serve(GraphCalls.PACKED_EDGES, ask -> edges(ask, list -> PackedEdgeList.of(ask, list)));
        network.serve(GraphCalls.CONTACTS, this::contacts);
        network.serve(GraphCalls.DATES, this::dates);
        network.serve(
                Lowerings.LIST, ask -> reader(ask.part()).lowered(ask, false).listed());
        network.serve(Lowerings.SEARCH, this::searchLowered);
    }

    private GraphCalls.Triangles triangles(GraphCalls.ListTriangles ask) {
        Read read = begin();
        DutyRows rows = new DutyRows(platform, read, client, ask.duty(), ask.epoch(), ask.epoch());
        return new TriangleSearch(rowRoom, read, state, rows, ask).run();
    }

    private <T> T edges(GraphCalls.ListEdges ask, Function<GraphCalls.EdgeList, T> reply) {
        Read read = begin();
        return budget.heap()
                .holding(HeapRoom.Level.DUTY, bytesOfAnEdgeList(platform), read, () -> listEdges(ask, read, reply));
    }

    /** The most that a node with this heap lists for one {@link GraphCalls#EDGES}. */
    public static long bytesOfAnEdgeList(Platform platform) {
        QueryTuning tuning = platform.tuning().query();
        return platform.heapBytes() / tuning.heapBytesPerListedEdge * tuning.bytesPerSuspectsEdge;
    }

    private <T> T listEdges(GraphCalls.ListEdges ask, Read read, Function<GraphCalls.EdgeList, T> reply) {
        Plan plan = state.planAt(ask.epoch());
        Homes homes = state.homes();
        long[] lows = Arrays.stream(ask.numbers())
                .filter(low -> IntStream.range(0, plan.regions())
                        .anyMatch(other -> plan.edgeCounter(homes.of(low), other) == ask.duty()))
                .toArray();
        List<Row> rows = rowsAmong(ask, lows, read);
        return read.offload(() -> {
            List<GraphCalls.Edge> edges = new ArrayList<>();
            List<GraphCalls.Flip> flips = new ArrayList<>();
            for (int i = 0; i < lows.length; i++) {
                long[] events = rows.get(i).events();
                for (int at = 0; at < events.length; at += 2) {
                    if (plan.edgeCounter(homes.of(lows[i]), homes.of(events[at])) == ask.duty()) {
                        flips.add(
                                new GraphCalls.Flip(lows[i], events[at], Math.abs(events[at + 1]), events[at + 1] > 0));
                    }
                }
                Map<Long, Long> arrivals = rows.get(i).arrivalByNeighbour();
                for (long high : rows.get(i).neighbours()) {
                    if (plan.edgeCounter(homes.of(lows[i]), homes.of(high)) == ask.duty()) {
                        edges.add(new GraphCalls.Edge(lows[i], high, arrivals.containsKey(high)));
                    }
                }
            }
            return reply.apply(new GraphCalls.EdgeList(edges, flips));
        });
    }

    /** A few rows at a time, so that too many edges are refused before they are all in memory. */
    private List<Row> rowsAmong(GraphCalls.ListEdges ask, long[] lows, Read read) {
        QueryTuning tuning = platform.tuning().query();
        long room = platform.heapBytes() / tuning.heapBytesPerListedEdge;
        int rowsAtOnce = Math.clamp(room / tuning.listedEdgesPerRow, 1, Math.max(1, lows.length));
        DutyRows duty = new DutyRows(platform, read, client, ask.duty(), ask.since(), ask.epoch());
        List<Row> rows = new ArrayList<>();
        for (int from = 0; from < lows.length; from += rowsAtOnce) {
            long[] some = Arrays.copyOfRange(lows, from, Math.min(lows.length, from + rowsAtOnce));
            for (Row row : duty.among(some, some, ask.numbers())) {
                rows.add(row);
                room -= row.neighbours().length + row.events().length / 2;
            }
            if (room < 0) {
                throw RowReads.tooDense();
            }
        }
        return rows;
    }

    private GraphCalls.ContactLists contacts(GraphCalls.ListContacts ask) {
        Read read = begin();
        DutyRows rows = new DutyRows(platform, read, client, ask.duty(), ask.since(), ask.epoch());
        return new ContactSearch(rowRoom, read, state, rows, ask).run();
    }

    private GraphCalls.EdgeDates dates(GraphCalls.DateEdges ask) {
        Read read = begin();
        DutyRows rows = new DutyRows(platform, read, client, ask.duty(), ask.epoch(), ask.epoch());
        return new GraphCalls.EdgeDates(
                rowRoom.atDuty(ask.ends().length, read, () -> rows.dates(ask.ends(), GraphCalls.EdgeDates.ABSENT)));
    }

    private Lowerings.Found searchLowered(Lowerings.Search ask) {
        Part part = ask.stretch().part();
        Read read = begin();
        DutyRows rows = new DutyRows(platform, read, client, part.duty(), ask.epoch(), ask.epoch());
        return new LoweredSearch(rowRoom, read, rows, ask).run(reader(part).lowered(ask.stretch(), true));
    }

    private Read begin() {
        return budget.begin(platform.tuning().query().graphTimeoutMillis);
    }

    private PartReader reader(Part part) {
        return readers.computeIfAbsent(part, _ -> new PartReader(platform, budget, state, part, stores));
    }
}
