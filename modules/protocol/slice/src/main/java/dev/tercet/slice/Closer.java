package dev.tercet.slice;

import dev.tercet.cluster.Membership;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.SliceTuning;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adds the whole site's first sights to the graph, epoch by epoch, and offers the credits for the wedges that they close.
 * Epochs that the tallies already have on disk are only loaded, which is how a restart avoids a recount.
 */
final class Closer {

    private final Slice slice;
    private final Scheduler scheduler;
    private final Membership membership;
    private final SliceTuning tuning;
    private final CreditLog credits;
    private final CreditCodec codec;
    private final long counted;
    private final long kept;
    private final long loggedBefore;
    private long entered;

    Closer(Slice slice, CreditLog credits) {
        this.slice = slice;
        this.scheduler = slice.scheduler();
        this.membership = slice.membership();
        this.tuning = slice.tuning();
        this.credits = credits;
        this.codec = new CreditCodec(
                membership.state().homes(),
                slice.generation(),
                membership.state().record().seed());
        this.counted = slice.plan().counted(slice.part().site());
        this.kept = slice.plan().held().get(slice.part().site()) & ~counted;
        this.loggedBefore = slice.log().through();
    }

    boolean isLoading() {
        return credits.through() < Math.max(loggedBefore, creditAfter());
    }

    long entered() {
        return entered;
    }

    void run() {
        Part own = slice.part();
        Merge merge = slice.merge(credits.through());
        // Never from the other replica: an edge applied before it is sifted here would be missing from this log.
        merge.add(slice.log()::readPatiently, Sections.ALL);
        for (Part other : slice.generation().allParts()) {
            if (other.site() == own.site() && !other.equals(own)) {
                merge.add(FeedId.firstSeen(other), counted);
            }
        }
        while (true) {
            close(slice.next(merge, credits.through(), tuning.stepBytes, Scheduler.FOREVER));
            slice.advanced().fire();
            while (!credits.makeRoom()) {
                scheduler.sleep(slice.deadlines().pollMillis);
            }
        }
    }

    private void close(Merge.Step step) {
        entered = step.through();
        long creditAfter = creditAfter();
        List<Merge.Epoch> old = step.epochs().stream()
                .filter(epoch -> epoch.epoch() <= creditAfter)
                .toList();
        List<Merge.Epoch> due = step.epochs().subList(old.size(), step.epochs().size());
        restoreKept(step.epochs().stream()
                .filter(epoch -> epoch.epoch() <= loggedBefore)
                .toList());
        if (!old.isEmpty()) {
            Edges edges = decode(old, counted);
            slice.graph().change(graph -> graph.load(edges));
        }
        credits.dropThrough(Math.min(old.isEmpty() ? creditAfter - lagEpochs() : creditAfter, step.through()));
        credits.append(new Chunk(step.through(), due.isEmpty() ? List.of() : credit(due)));
    }

    private List<Chunk.Item> credit(List<Merge.Epoch> epochs) {
        List<Edges> fresh = scheduler.offload(
                () -> epochs.stream().map(epoch -> Slice.decode(epoch, counted)).toList());
        List<Credits> closed =
                slice.graph().use(graph -> fresh.stream().map(graph::apply).toList());
        return scheduler.offload(() -> IntStream.range(0, epochs.size())
                .mapToObj(i -> new Chunk.Item(epochs.get(i).epoch(), codec.encode(closed.get(i))))
                .filter(item -> item.payload().length > 0)
                .toList());
    }

    /** Only this slice's own log brings classes that are merely kept. Newer ones were remembered when they were sifted. */
    private void restoreKept(List<Merge.Epoch> epochs) {
        if (!epochs.isEmpty()) {
            Edges edges = decode(epochs, kept);
            slice.graph().change(graph -> graph.keep(edges));
        }
    }

    private Edges decode(List<Merge.Epoch> epochs, long classes) {
        List<byte[]> payloads =
                epochs.stream().flatMap(epoch -> epoch.payloads().stream()).toList();
        return scheduler.offload(() -> Slice.decode(payloads, classes));
    }

    /** A little more is kept than the tallies have on disk, so that a slower replica need not copy from the faster. */
    long creditAfter() {
        return Math.max(
                slice.snapshots().ended(),
                tallied() - membership.state().record().epochs(tuning.creditSlackMillis));
    }

    private long tallied() {
        return membership.state().progress().talliedThrough(slice.part().generation());
    }

    /** Tallies that are catching up race through epochs, and their replicas drift apart. So that much more is kept. */
    private long lagEpochs() {
        long now = membership
                .state()
                .record()
                .settings()
                .epochAt(membership.clock().nowMillis());
        return Math.max(0, now - membership.state().progress().watermark());
    }
}
