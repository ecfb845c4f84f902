package dev.tercet.slice;

import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.feed.Chunk;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Merge;
import dev.tercet.feed.Patch;
import dev.tercet.model.EdgeCodec;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.SliceTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the epochs that a slice's first-seen log has lost.
 *
 * <p>All holders of a class keep the same first sights in each epoch, so any of them will do, of any generation and
 * however its site is split into slices. Different classes may come from different sites. If no replica has the epochs,
 * they are deduplicated again from the lanes.
 */
final class Patches {
    record Request(Part part, Gap gap, long classes) {}

    private record Pair(long first, long second) {}

    private static final Rpc<Request, Patch> RPC = new Rpc<>("slice.patch", Request.class, Patch.class);

    private final Slice slice;
    private final Scheduler scheduler;
    private final Membership membership;
    private final SliceTuning tuning;
    private final EdgeCodec codec;
    private long timeoutMillis;

    Patches(Slice slice) {
        this.slice = slice;
        this.scheduler = slice.scheduler();
        this.membership = slice.membership();
        this.tuning = slice.tuning();
        this.codec = new EdgeCodec(membership.state().homes());
        this.timeoutMillis = tuning.patchTimeoutMillis;
    }

    static void serve(Network network, HostedParts<Slice> hosted) {
        network.serve(RPC, request -> {
            Patch patch = hosted.get(request.part).patch(request.gap);
            return new Patch(patch.after(), patch.chunk().select(request.classes));
        });
    }

    Patch find(Gap gap) {
        Patch patch = fromReplicas(gap);
        return patch.fits(gap) ? patch : patch.or(fromLanes(gap));
    }

    Patch fromReplicas(Gap gap) {
        List<Chunk> chunks = new ArrayList<>();
        Patch later = Patch.NONE;
        long missing = slice.held();
        for (Archives.Holder holder : slice.archives().holders()) {
            long classes = holder.classes() & missing;
            if (classes == 0) {
                continue;
            }
            List<Patch> patches = holder.parts().stream()
                    .map(part -> fromPart(new Request(part, gap, classes)))
                    .toList();
            Patch latest =
                    patches.stream().max(Comparator.comparingLong(Patch::after)).orElseThrow();
            if (latest.fits(gap)) {
                patches.forEach(patch -> chunks.add(patch.chunk()));
                missing &= ~classes;
            } else {
                later = later.or(latest);
            }
        }
        return missing == 0 ? Patch.of(gap, scheduler.offload(() -> combine(chunks, gap))) : later;
    }

    /** This node is asked too, since it may still have the epochs in memory, or in a file that it set aside. */
    private Patch fromPart(Request request) {
        Patch best = Patch.NONE;
        for (String node : membership.state().record().replicas(request.part)) {
            if (!best.fits(request.gap) && membership.peers().isAlive(node)) {
                best = best.or(ask(node, request));
            }
        }
        return best;
    }

    /** The timeout grows, so that a large epoch gets through a narrow link in the end. */
    private Patch ask(String node, Request request) {
        long askedMillis = scheduler.monotonicMillis();
        try {
            return scheduler.await(membership.network().call(node, RPC, request, timeoutMillis));
        } catch (TercetException unavailable) {
            if (scheduler.monotonicMillis() - askedMillis >= timeoutMillis
                    && membership.peers().isAlive(node)) {
                timeoutMillis = Math.min(2 * timeoutMillis, tuning.maxPatchTimeoutMillis);
            }
            return Patch.NONE;
        }
    }

    private Chunk combine(List<Chunk> chunks, Gap gap) {
        long through = chunks.stream().mapToLong(Chunk::through).reduce(gap.through(), Math::min);
        TreeMap<Long, List<byte[]>> payloads = new TreeMap<>();
        for (Chunk chunk : chunks) {
            chunk.items()
                    .forEach(item -> payloads.computeIfAbsent(item.epoch(), _ -> new ArrayList<>())
                            .add(item.payload()));
        }
        List<Chunk.Item> items = new ArrayList<>();
        payloads.headMap(through, true).forEach((epoch, parts) -> addItem(items, epoch, ownShare(parts)));
        return new Chunk(through, items);
    }

    /** The graph cannot say when it first saw an edge, so the log before the gap is searched instead. */
    private Patch fromLanes(Gap gap) {
        long archived = membership.state().progress().archived();
        if (gap.after() < archived) {
            return Patch.askAgainAfter(archived);
        }
        try {
            Merge.Step step = readLanes(gap);
            Edges records = scheduler.offload(() -> ownShare(step.epochs().stream()
                    .flatMap(epoch -> epoch.payloads().stream())
                    .toList()));
            long[] epochsSeen =
                    slice.dating().scanFor(records, membership.state().record().firstEpoch(), gap.after());
            return Patch.of(gap, scheduler.offload(() -> deduplicate(step, records, epochsSeen)));
        } catch (TercetException unavailable) {
            return Patch.NONE;
        }
    }

    private Merge.Step readLanes(Gap gap) {
        List<Merge.Epoch> epochs = new ArrayList<>();
        long cursor = gap.after();
        long bytes = 0;
        try (Merge merge = slice.mergeForRepair(cursor)) {
            slice.addLanes(merge);
            while (cursor < gap.through() && bytes < tuning.stepBytes) {
                Merge.Step step = merge.next(tuning.stepBytes, timeoutMillis);
                if (step.through() == cursor) {
                    break;
                }
                cursor = step.through();
                epochs.addAll(step.epochs());
                bytes += step.epochs().stream()
                        .flatMap(epoch -> epoch.payloads().stream())
                        .mapToLong(payload -> payload.length)
                        .sum();
            }
        }
        if (cursor == gap.after()) {
            throw new TercetException(ErrorCode.NO_REPLY, "the lanes are silent");
        }
        return new Merge.Step(cursor, epochs);
    }

    /** @param epochsSeen for each of the step's records, the earlier epoch in which the log has it, or 0 */
    private Chunk deduplicate(Merge.Step step, Edges records, long[] epochsSeen) {
        Set<Pair> seen = new HashSet<>();
        for (int i = 0; i < records.size(); i++) {
            if (epochsSeen[i] != 0) {
                seen.add(new Pair(records.first(i), records.second(i)));
            }
        }
        List<Chunk.Item> items = new ArrayList<>();
        for (Merge.Epoch epoch : step.epochs()) {
            Edges all = ownShare(epoch.payloads());
            Edges fresh = new Edges(0);
            for (int i = 0; i < all.size(); i++) {
                if (seen.add(new Pair(all.first(i), all.second(i)))) {
                    fresh.add(all.first(i), all.second(i));
                }
            }
            addItem(items, epoch.epoch(), fresh);
        }
        return new Chunk(step.through(), items);
    }

    /** A slice logs the edges whose larger number hashes to it. */
    private Edges ownShare(List<byte[]> payloads) {
        Edges all = Slice.decode(payloads, slice.held());
        Edges share = new Edges(0);
        for (int i = 0; i < all.size(); i++) {
            if (slice.owns(all.second(i))) {
                share.add(all.first(i), all.second(i));
            }
        }
        return share;
    }

    private void addItem(List<Chunk.Item> items, long epoch, Edges edges) {
        if (edges.size() > 0) {
            items.add(new Chunk.Item(epoch, codec.encode(edges)));
        }
    }
}
