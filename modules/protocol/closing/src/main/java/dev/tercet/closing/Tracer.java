package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Rules;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.graph.Tracing;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.Tuning;
import dev.tercet.store.PartStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a part's change log at a site that {@linkplain Standby stands by}, from the home site's sketches, this site's
 * lanes, and the {@link SecondEntries} of the duty's other parts. It reads no row. It lasts until anything is missing, and
 * its caller then copies whole changes for a moment.
 */
final class Tracer implements AutoCloseable {
    /** Something that an epoch needs is not to be had. The store is unharmed. */
    static final class Stuck extends RuntimeException {
        private static final long serialVersionUID = 1;

        Stuck(String reason) {
            super(reason, null, false, false);
        }
    }

    /** Opening feeds again costs a few round trips, so they stay open through so many sketches that do not need them. */
    private static final int MOST_UNUSED_EPOCHS = 8;

    private final Surroundings node;
    private final Scheduler scheduler;
    private final Tuning tuning;
    private final ClusterState state;
    private final Part part;
    private final Scope scope;
    private final PartStore store;
    private final SecondEntries letters;
    private final BooleanSupplier goOn;
    private final Input lanes = new Input();
    private final Input mates = new Input();
    private long rulesNumber = -1;

    Tracer(Surroundings node, Part part, Scope parent, PartStore store, SecondEntries letters, BooleanSupplier goOn) {
        this.node = node;
        this.scheduler = node.platform().scheduler();
        this.tuning = node.platform().tuning();
        this.state = node.state();
        this.part = part;
        this.scope = parent.child();
        this.store = store;
        this.letters = letters;
        this.goOn = goOn;
    }

    /**
     * Returns when it is told to, or at the end of the last epoch.
     *
     * @param slowest every part at this site has logged this epoch. The later ones that this part has logged are traced
     *     too, for the sake of their letters. So the parts need not agree where to begin, and none rewinds.
     */
    void run(long slowest, LongSupplier last) {
        store.seek(store.logged());
        long from = Math.min(store.logged(), Math.max(slowest, letters.through()));
        letters.skipTo(from);
        Merge sketches = node.feeds().merge(scope, from).add(FeedId.sketches(part), Sections.ALL);
        while (goOn.getAsBoolean() && store.logged() < last.getAsLong()) {
            long end = last.getAsLong();
            Merge.Step step = orStuck(() -> sketches.next(Long.MAX_VALUE, tuning.store().followLookMillis, end));
            for (Merge.Epoch next : step.epochs()) {
                trace(next.epoch(), next.payloads().getFirst());
            }
            letters.send(step.through(), List.of());
            if (step.through() > store.logged()) {
                store.commit(step.through());
            }
        }
    }

    @Override
    public void close() {
        scope.close();
    }

    private void trace(long epoch, byte[] section) {
        if (!goOn.getAsBoolean()) {
            throw new Stuck("its role has changed");
        }
        byte[] sketch = Arrays.copyOfRange(section, Sections.HEADER_BYTES, section.length);
        Tracing tracing =
                sketch.length == 0 ? null : orStuck(() -> new Tracing(store.grouping(), part.index(), epoch, sketch));
        if (tracing == null || !Sketcher.fits(node.platform(), tracing.size())) {
            letters.skipTo(epoch);
            throw new Stuck("epoch " + epoch + " is too large for a sketch");
        }
        lanes.closeIfUnused();
        mates.closeIfUnused();
        Shares shares = tracing.needsRecords() ? sharesOf(epoch) : null;
        List<byte[]> sent = offload(() -> tracing.begin(shares == null ? new Edges(0) : shares.records()));
        letters.send(epoch, sent);
        if (epoch > store.logged()) {
            List<byte[]> others = tracing.needsLetters() && sent.size() > 1
                    ? mates.read(epoch, () -> letters.readOthers(scope, epoch - 1))
                    : List.of();
            store.stage(offload(() ->
                    tracing.finish(tracing.needsLetters() ? letters.open(sent.get(part.index()), others) : List.of())));
            store.commit(epoch);
            node.platform().counters().increment(Counter.GRAPH_TRACED_EPOCHS);
        }
    }

    private Shares sharesOf(long epoch) {
        state.changed().await(() -> state.rulesAt(epoch).isPresent(), tuning.closing().tracePatienceMillis);
        Rules rules = state.rulesAt(epoch)
                .orElseThrow(() -> new Stuck("the rules of epoch " + epoch + " are not known"))
                .rules();
        if (rules.number() != rulesNumber) {
            rulesNumber = rules.number();
            lanes.close();
        }
        List<byte[]> dealt = lanes.read(epoch, () -> Shares.read(node, scope, part, rules, epoch - 1));
        return new Shares(dealt, store.grouping(), state.record().settings().stampOf(epoch), rules.format());
    }

    private <T> T offload(Supplier<T> work) {
        return orStuck(() -> scheduler.offload(work));
    }

    private static <T> T orStuck(Supplier<T> work) {
        try {
            return work.get();
        } catch (TercetException e) {
            throw new Stuck(String.valueOf(e.getMessage()));
        }
    }

    /** Feeds that are read only while sketches keep asking for them. */
    private final class Input {
        private @Nullable Merge merge;
        private int unusedEpochs;

        List<byte[]> read(long epoch, Supplier<Merge> opening) {
            unusedEpochs = 0;
            if (merge != null) {
                try {
                    return await(merge, epoch);
                } catch (TercetException gone) {
                    // What is gone may be only epochs that this part has passed.
                    close();
                }
            }
            Merge opened = opening.get();
            merge = opened;
            return orStuck(() -> await(opened, epoch));
        }

        private List<byte[]> await(Merge open, long epoch) {
            long untilMillis = scheduler.monotonicMillis() + tuning.closing().tracePatienceMillis;
            while (goOn.getAsBoolean() && scheduler.monotonicMillis() < untilMillis) {
                Merge.Step step = open.next(Long.MAX_VALUE, tuning.store().followLookMillis, epoch);
                if (step.through() == epoch) {
                    return step.epochs().stream()
                            .filter(some -> some.epoch() == epoch)
                            .flatMap(some -> some.payloads().stream())
                            .toList();
                }
            }
            throw new Stuck("the records or letters of epoch " + epoch + " have not come");
        }

        /** To be called for each epoch that has a sketch. */
        void closeIfUnused() {
            if (++unusedEpochs > MOST_UNUSED_EPOCHS) {
                close();
            }
        }

        void close() {
            if (merge != null) {
                merge.close();
                merge = null;
            }
        }
    }
}
