package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.cluster.Membership;
import dev.tercet.graph.AgeSample;
import dev.tercet.graph.Calendar;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.store.PartStore;
import dev.tercet.store.Stores;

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

    static final Rpc<Ask, AgeSample> SAMPLE = new Rpc<>("graph.ages", Ask.class, AgeSample.class);

    private final Platform platform;
    private final PartCosts parts;
    private final ClusterState state;
    private final Stores stores;

    public AgeSurvey(Platform platform, Membership membership, Stores stores) {
        this.platform = platform;
        this.parts = new PartCosts(platform, membership);
        this.state = membership.state();
        this.stores = stores;
        membership.network().serve(SAMPLE, this::sample);
    }

    /** From 0 to 1. Retention must be on, since no edge has an age otherwise. */
    public double shareSeenBefore(long epoch) {
        return new FanOut(platform)
                .each(state.record().layout().allParts(), part -> parts.ask(new Ask(part, recent(), epoch, 0))).stream()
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
        AgeSample sample = parts.ask(ask);
        double entries = sample.shareOlder() * sample.entries();
        long edges = (long) (entries / 2 * state.record().layout().parts());
        boolean isSmall = edges <= platform.tuning().forgetting().unpacedEdges;
        long workMillis = isSmall ? 0 : (long) (entries * millisPerEntry(ask.part));
        return new Backlog(sample.entries(), edges, (long) sample.olderInOneRow(), workMillis);
    }

    private double millisPerEntry(Part part) {
        return parts.millisPerEntry(part).orElse(platform.tuning().forgetting().assumedMicrosPerEntry / 1_000.0);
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
