package dev.tercet.reads;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Hedge;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Nearest;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Part;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.QueryTuning;

/** Sends {@link GraphCalls} to the nearest replicas that have reached the epoch. */
public final class GraphClient {
    private final ClusterState state;
    private final Scheduler scheduler;
    private final Hedge hedge;
    private final Nearest nearest;
    private final Hedge.Patience withPart;
    private final Hedge.Patience withDuty;

    public GraphClient(Platform platform, Membership membership) {
        QueryTuning tuning = platform.tuning().query();
        this.state = membership.state();
        this.scheduler = platform.scheduler();
        this.hedge = new Hedge(platform, membership);
        this.nearest = new Nearest(platform, membership);
        this.withPart = new Hedge.Patience(tuning.graphSlowMillis, tuning.graphTimeoutMillis);
        this.withDuty = new Hedge.Patience(2 * tuning.graphSlowMillis, tuning.graphTimeoutMillis);
    }

    public GraphCalls.Triangles triangles(GraphCalls.ListTriangles ask) {
        return askDuty(ask.duty(), ask.number(), ask.epoch(), GraphCalls.TRIANGLES, ask);
    }

    /** There must be at least one number. */
    public GraphCalls.EdgeList edges(GraphCalls.ListEdges ask) {
        if (state.record().format() < GraphCalls.CHANGES_FORMAT) {
            return askDuty(ask.duty(), ask.numbers()[0], ask.epoch(), GraphCalls.EDGES, ask);
        }
        PackedEdgeList packed = askDuty(ask.duty(), ask.numbers()[0], ask.epoch(), GraphCalls.PACKED_EDGES, ask);
        return scheduler.offload(() -> packed.unpack(ask));
    }

    /** There must be at least one number. */
    public GraphCalls.ContactLists contacts(GraphCalls.ListContacts ask) {
        return askDuty(ask.duty(), ask.numbers()[0], ask.epoch(), GraphCalls.CONTACTS, ask);
    }

    /** There must be at least one edge. */
    public GraphCalls.EdgeDates dates(GraphCalls.DateEdges ask) {
        return askDuty(ask.duty(), ask.ends()[0], ask.epoch(), GraphCalls.DATES, ask);
    }

    public GraphCalls.ScannedEdges scan(GraphCalls.ScanEdges ask) {
        return hedge.call(nearest.graphs(ask.part(), ask.epoch()), GraphCalls.SCAN, _ -> ask, withPart);
    }

    public GraphCalls.ScannedEdges ages(GraphCalls.ScanEdges ask) {
        return hedge.call(nearest.graphs(ask.part(), ask.epoch()), GraphCalls.AGES, _ -> ask, withPart);
    }

    public GraphCalls.ChangedEdges changesInWholeEpochs(GraphCalls.ScanChanges ask) {
        return hedge.call(
                nearest.graphs(ask.upTo().part(), ask.upTo().epoch()),
                GraphCalls.CHANGES_IN_WHOLE_EPOCHS,
                _ -> ask,
                withPart);
    }

    public EdgeChanges.Listed changes(GraphCalls.ListChanges ask) {
        return hedge.call(
                nearest.graphs(ask.upTo().part(), ask.upTo().epoch()), GraphCalls.CHANGES, _ -> ask, withPart);
    }

    public Lowerings.Listed lowered(Lowerings.Stretch ask) {
        return hedge.call(nearest.graphs(ask.part(), ask.through()), Lowerings.LIST, _ -> ask, withPart);
    }

    public Lowerings.Found searchLowered(Lowerings.Search ask) {
        return hedge.call(nearest.graphs(ask.stretch().part(), ask.epoch()), Lowerings.SEARCH, _ -> ask, withDuty);
    }

    RowQuestion.Reply rows(Part part, RowQuestion question) {
        var ask = new RowQuestion.Ask(part, question);
        return hedge.call(nearest.graphs(part, question.epoch()), RowQuestion.RPC, _ -> ask, withPart);
    }

    public Grouping grouping() {
        ClusterRecord record = state.record();
        int parts = record.layout().parts();
        return Grouping.ofParts(
                new Sharding(record.seed(), parts * record.settings().shardsPerPart()), parts);
    }

    /** The node that has a subscriber's row leads the search, so that the rest stays within its site. */
    private <Q, R> R askDuty(int duty, long number, long epoch, Rpc<Q, R> rpc, Q ask) {
        return hedge.call(nearest.graphs(new Part(duty, grouping().groupOf(number)), epoch), rpc, _ -> ask, withDuty);
    }
}
