package dev.tercet.slice;

import dev.tercet.cluster.Membership;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.FeedId;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Merge;
import dev.tercet.feed.Patch;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.SliceTuning;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Merges the lanes by epoch and appends the edges never seen before to the first-seen log. Repeats end here. */
final class Deduplicator {

    private final Slice slice;
    private final Scheduler scheduler;
    private final Membership membership;
    private final SliceTuning tuning;
    private final long held;
    private final EdgeCodec codec;
    private final Archives archives;
    private final Patches patches;
    private long lanesOnlyUntilMillis = Long.MIN_VALUE;

    Deduplicator(Slice slice) {
        this.slice = slice;
        this.scheduler = slice.scheduler();
        this.membership = slice.membership();
        this.tuning = slice.tuning();
        this.held = slice.held();
        this.archives = slice.archives();
        this.patches = new Patches(slice);
        this.codec = new EdgeCodec(membership.state().homes());
    }

    void run() {
        // The graph is the deduplicator's memory, so it must first hold all that the log does.
        slice.advanced().await(() -> slice.applied() >= slice.log().through());
        while (true) {
            try (Merge merge = slice.merge(slice.log().through())) {
                Map<FeedId, Long> shortcut = shortcut();
                if (lanesAreGone()) {
                    siftLostEpochs(merge);
                } else if (!shortcut.isEmpty()) {
                    siftArchives(merge, shortcut);
                } else {
                    siftLanes(merge);
                }
            } catch (TercetException trimmed) {
                scheduler.sleep(slice.deadlines().retryMillis);
            }
        }
    }

    private boolean lanesAreGone() {
        return slice.log().through() < membership.state().progress().archived();
    }

    private void siftLanes(Merge merge) {
        slice.addLanes(merge);
        while (!lanesAreGone() && shortcut().isEmpty()) {
            sift(slice.next(merge, slice.log().through(), tuning.stepBytes, 1_000));
        }
    }

    private void siftLostEpochs(Merge merge) {
        if (held == 0) {
            // A plan may give a site no edges at all. Its past is empty, so there is no archive to look for.
            sift(new Merge.Step(membership.state().progress().archived(), List.of()));
            return;
        }
        Map<FeedId, Long> sources =
                archives.reaching(membership.state().progress().archived());
        if (sources.isEmpty()) {
            siftPatch();
        } else {
            siftArchives(merge, sources);
        }
    }

    /** The lost end of a log is a gap like any other. Shorter logs and files that were set aside may have its pieces. */
    private void siftPatch() {
        Gap end = new Gap(slice.log().through(), membership.state().progress().archived());
        Patch patch = patches.fromReplicas(end);
        if (!patch.fits(end)) {
            scheduler.sleep(tuning.repairRetryMillis);
            return;
        }
        List<Merge.Epoch> epochs = patch.chunk().items().stream()
                .map(item -> new Merge.Epoch(item.epoch(), List.of(item.payload())))
                .toList();
        sift(slice.admit(new Merge.Step(patch.chunk().through(), epochs), end.after()));
    }

    /** Logs that are far ahead are the quicker way there: they have no repeats, and often no other slice's edges. */
    private Map<FeedId, Long> shortcut() {
        return scheduler.monotonicMillis() < lanesOnlyUntilMillis
                ? Map.of()
                : archives.reaching(
                        slice.log().through() + membership.state().record().epochs(tuning.farAheadMillis));
    }

    private void siftArchives(Merge merge, Map<FeedId, Long> sources) {
        sources.forEach(merge::add);
        boolean moving = true;
        while (moving && (lanesAreGone() || areStillAhead(sources))) {
            moving = sift(slice.next(merge, slice.log().through(), tuning.stepBytes, tuning.archiveSilenceMillis));
        }
        if (!moving) {
            lanesOnlyUntilMillis = scheduler.monotonicMillis() + tuning.archiveSilenceMillis;
        }
    }

    private boolean areStillAhead(Map<FeedId, Long> sources) {
        long epoch = slice.log().through() + membership.state().record().epochs(tuning.stillAheadMillis);
        return sources.keySet().stream().allMatch(feed -> archives.reaches(feed.part(), epoch));
    }

    private boolean sift(Merge.Step step) {
        FirstSeenLog log = slice.log();
        if (step.through() == log.through()) {
            return false;
        }
        List<Chunk.Item> items = List.of();
        if (!step.epochs().isEmpty()) {
            List<Edges> records = scheduler.offload(() -> step.epochs().stream()
                    .map(epoch -> Slice.decode(epoch, held))
                    .toList());
            List<Edges> fresh =
                    slice.graph().use(graph -> records.stream().map(graph::sift).toList());
            items = scheduler.offload(() -> IntStream.range(0, fresh.size())
                    .filter(i -> fresh.get(i).size() > 0)
                    .mapToObj(i -> new Chunk.Item(step.epochs().get(i).epoch(), codec.encode(fresh.get(i))))
                    .toList());
        }
        log.append(new Chunk(step.through(), items), slice.applied());
        slice.advanced().await(() -> log.bytesAfter(slice.applied()) < tuning.aheadBytes);
        return true;
    }
}
