package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.cluster.Hedge;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Nearest;
import dev.tercet.graph.AgeSample;
import dev.tercet.graph.Calendar;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.Deadlines;
import dev.tercet.store.PartStore;
import dev.tercet.store.Stores;
import java.util.List;

/** Estimates how old the graph's edges are, from a sample of each part, and what it would cost to remove the old ones. */
public final class AgeSurvey {
    /**
     * The edges that were last seen before some epoch. Each figure is that of the part which has the most.
     *
     * @param entries all of a part's, however old
     * @param edges the old ones of a duty
     * @param inOneRow the old ones of one subscriber, if it has a long row
     * @param workMillis how long a part would take to remove its old ones
     */
    public record Backlog(long entries, long edges, long inOneRow, long workMillis) {
        Backlog max(Backlog other) {
            return new Backlog(
                    Math.max(entries, other.entries),
                    Math.max(edges, other.edges),
                    Math.max(inOneRow, other.inOneRow),
                    Math.max(workMillis, other.workMillis));
        }
    }

    /** @param counted a replica that has not reached this epoch may lack edges, and does not reply */
    record Ask(Part part, long counted, long before, long longRow) {}

    static final Rpc<Part, Double> COST = new Rpc<>("graph.cost", Part.class, Double.class);

    private static final Rpc<Ask, AgeSample> SAMPLE = new Rpc<>("graph.ages", Ask.class, AgeSample.class);

    private final Platform platform;
    private final Membership membership;
    private final ClusterState state;
    private final Stores stores;

    public AgeSurvey(Platform platform, Membership membership, Stores stores) {
        this.platform = platform;
        this.membership = membership;
        this.state = membership.state();
        this.stores = stores;
        membership.network().serve(SAMPLE, this::sample);
    }

    /** From 0 to 1. Retention must be on, since no edge has an age otherwise. */
    public double shareSeenBefore(long epoch) {
        return new FanOut(platform)
                .each(state.record().layout().allParts(), part -> ask(new Ask(part, recent(), epoch, 0))).stream()
                        .reduce(AgeSample.NONE, AgeSample::plus)
                        .shareOlder();
    }

    /**
     * While retention is off, all edges count as seen just now.
     *
     * @param counted it fails unless the graphs have reached this epoch, and nearly T
     * @param longRow shorter rows are not looked at one by one
     */
    public Backlog backlogSeenBefore(long epoch, long counted, long longRow) {
        return new FanOut(platform)
                        .each(
                                state.record().layout().allParts(),
                                part -> backlogOf(new Ask(part, Math.max(counted, recent()), epoch, longRow)))
                        .stream()
                        .reduce(Backlog::max)
                        .orElseThrow();
    }

    private long recent() {
        return state.progress().watermark()
                - state.record().epochs(platform.tuning().deadlines().lateMillis);
    }

    private Backlog backlogOf(Ask ask) {
        AgeSample sample = ask(ask);
        double entries = sample.shareOlder() * sample.entries();
        long edges = (long) (entries / 2 * state.record().layout().parts());
        boolean isSmall = edges <= platform.tuning().forgetting().unpacedEdges;
        long workMillis = isSmall ? 0 : (long) (entries * millisPerEntry(ask.part));
        return new Backlog(sample.entries(), edges, (long) sample.olderInOneRow(), workMillis);
    }

    private AgeSample ask(Ask ask) {
        Deadlines deadlines = platform.tuning().deadlines();
        return new Hedge(platform, membership)
                .call(
                        new Nearest(platform, membership)
                                .graphs(ask.part, state.progress().watermark()),
                        SAMPLE,
                        _ -> ask,
                        new Hedge.Patience(deadlines.lateMillis, deadlines.refusalMillis));
    }

    /** That of the part's fastest leader, since T follows whichever site is ahead. */
    private double millisPerEntry(Part part) {
        List<String> nodes = state.record().replicas(part).stream()
                .filter(membership.peers()::isAlive)
                .toList();
        return new FanOut(platform)
                .each(nodes, node -> measuredAt(node, part)).stream()
                        .filter(millis -> millis > 0)
                        .min(Double::compare)
                        .orElse(platform.tuning().forgetting().assumedMicrosPerEntry / 1_000.0);
    }

    private double measuredAt(String node, Part part) {
        try {
            long timeoutMillis = platform.tuning().deadlines().nodeSilenceMillis;
            return platform.scheduler().await(membership.crossSite().call(node, COST, part, timeoutMillis));
        } catch (TercetException unknown) {
            return 0;
        }
    }

    /** One shard at a time, so that a leader is not held up. */
    private AgeSample sample(Ask ask) {
        PartStore store = stores.get(ask.part);
        AgeSample all = AgeSample.NONE;
        for (int index = 0; index < store.grouping().shardsPerGroup(); index++) {
            int shard = ask.part.index() * store.grouping().shardsPerGroup() + index;
            long epoch = store.position();
            Calendar calendar = state.rulesAt(epoch)
                    .filter(_ -> epoch >= ask.counted)
                    .map(inForce -> new Calendar(
                            inForce.rules().retention(), state.record().settings(), store.grouping()))
                    .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "this replica is catching up"));
            // The shards may move on before they are read, and no age may be from after the moment that it is judged
            // at.
            long now = epoch + state.record().epochs(platform.tuning().deadlines().freshMillis);
            all = all.plus(store.read(shards -> AgeSample.of(shards, shard, calendar, now, ask.before, ask.longRow))
                    .value());
        }
        return all;
    }
}
