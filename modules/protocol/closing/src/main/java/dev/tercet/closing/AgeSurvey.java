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
import java.util.stream.IntStream;

/** Estimates how old the graph's edges are, from a sample of each duty's first part. */
public final class AgeSurvey {
    record Ask(Part part, long seconds) {}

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

    /** From 0 to 1. It is 0 while retention is off, since no edge has an age then. */
    public double shareOlderThan(long seconds) {
        Deadlines deadlines = platform.tuning().deadlines();
        Hedge.Patience patience = new Hedge.Patience(deadlines.lateMillis, deadlines.refusalMillis);
        List<Part> parts = IntStream.range(0, state.record().layout().duties())
                .mapToObj(duty -> new Part(duty, 0))
                .toList();
        Hedge hedge = new Hedge(platform, membership);
        Nearest nearest = new Nearest(platform, membership);
        AgeSample all = new FanOut(platform)
                        .each(
                                parts,
                                part -> hedge.call(
                                        nearest.graphs(part, state.progress().watermark()),
                                        SAMPLE,
                                        _ -> new Ask(part, seconds),
                                        patience))
                        .stream()
                        .reduce(AgeSample.NONE, AgeSample::plus);
        return all.edges() == 0 ? 0 : all.older() / all.edges();
    }

    /** One shard at a time, so that a leader is not held up. */
    private AgeSample sample(Ask ask) {
        PartStore store = stores.get(ask.part);
        AgeSample all = AgeSample.NONE;
        for (int index = 0; index < store.grouping().shardsPerGroup(); index++) {
            int shard = ask.part.index() * store.grouping().shardsPerGroup() + index;
            long epoch = store.position();
            Calendar calendar = state.rulesAt(epoch)
                    .map(inForce -> new Calendar(
                            inForce.rules().retention(), state.record().settings(), store.grouping()))
                    .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "this replica is catching up"));
            // The shards may move on before they are read, and no age may be from after the moment that it is judged
            // at.
            long now = epoch + state.record().epochs(platform.tuning().deadlines().freshMillis);
            long before = epoch - state.record().epochs(1_000 * ask.seconds);
            all = all.plus(store.read(shards -> AgeSample.of(shards.apply(shard), calendar, now, before))
                    .value());
        }
        return all;
    }
}
