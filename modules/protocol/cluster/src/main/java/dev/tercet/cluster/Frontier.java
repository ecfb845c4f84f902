package dev.tercet.cluster;

import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** How far the parts have got, going by the reports of their live replicas. A part without any holds it at zero. */
public record Frontier(ClusterState state, Peers peers) {
    /**
     * Every part has a tally that can answer at this epoch. Its home site is waited for, so that a slow link there shows
     * in T and slows ingest down, and so that the site can answer at T if it is cut off. A shadow site that is no duty's
     * home is waited for too, since it has no other tally. But a site is waited for only until it trails the part's
     * other site by twice {@code lateMillis}, and not at all if it has no replica within {@code lateMillis} of T.
     * A replica that is still filling is not waited for, since its pace depends on T.
     */
    public long finished(long lateMillis) {
        long finished = Long.MAX_VALUE;
        for (Part part : state.record().layout().allParts()) {
            finished = Math.min(finished, finished(part, lateMillis));
        }
        return finished;
    }

    /** Whether {@link #finished} is beyond the epoch. It looks no further than the first part that is not. */
    public boolean hasFinishedAfter(long epoch, long lateMillis) {
        Layout layout = state.record().layout();
        return IntStream.range(0, layout.duties())
                .allMatch(duty -> layout.partsOf(duty).stream().allMatch(part -> finished(part, lateMillis) > epoch));
    }

    private long finished(Part part, long lateMillis) {
        Plan plan = state.record().layout().plan();
        int shadow = plan.shadow(part.duty());
        long atHome = waitingFor(plan.home(part.duty()), part, lateMillis);
        return isWaitedFor(plan, part, shadow) ? Math.min(atHome, waitingFor(shadow, part, lateMillis)) : atHome;
    }

    /** Whether T usually waits for the part's tallies at this site. */
    static boolean isWaitedFor(Plan plan, Part part, int site) {
        return plan.home(part.duty()) == site || !plan.homes().contains(site);
    }

    private long waitingFor(int site, Part part, long lateMillis) {
        long lateEpochs = state.record().epochs(lateMillis);
        long there = 0;
        long best = 0;
        for (From<TallyReport> tally : peers.tallies(part)) {
            long applied = tally.report().applied();
            best = Math.max(best, applied);
            if (applied > there
                    && peers.siteOf(tally.node()) == site
                    && !state.record().isFilling(part, tally.node())) {
                there = applied;
            }
        }
        boolean isRecent = there > 0 && there >= state.progress().watermark() - lateEpochs;
        return isRecent ? Math.max(there, best - 2 * lateEpochs) : best;
    }

    /**
     * Every site that T waits for has shown that it was running after this epoch. A site's loss takes seconds to
     * notice, and if its shadows were standing in for it, nothing else would stop T meanwhile.
     */
    public long witnessed() {
        long[] bySite = new long[state.record().sites()];
        Arrays.setAll(bySite, site -> state.record().isAwaited(site) ? 0 : Long.MAX_VALUE);
        for (Report report : peers.liveReports()) {
            int site = peers.siteOf(report.node());
            report.lanes().forEach(lane -> bySite[site] = Math.max(bySite[site], lane.sealed()));
            report.tallies().forEach(tally -> bySite[site] = Math.max(bySite[site], tally.applied()));
        }
        return ranked(bySite, bySite.length);
    }

    /** Every part's graph and tally are on disk through this epoch, each at two sites. */
    public long durable() {
        long durable = Long.MAX_VALUE;
        for (Part part : state.record().layout().allParts()) {
            durable = Math.min(durable, ranked(bySite(peers.graphs(part), GraphReport::durable), 2));
            durable = Math.min(durable, ranked(bySite(peers.tallies(part), TallyReport::durable), 2));
        }
        return durable;
    }

    /** Some site has all of the duty's graphs loaded, as it must to count, and has closed their triangles through this epoch. */
    public long closed(int duty) {
        long[] closed = new long[state.record().sites()];
        Arrays.fill(closed, Long.MAX_VALUE);
        for (Part part : state.record().layout().partsOf(duty)) {
            long[] bySite = bySite(
                    peers.graphs(part), graph -> graph.state() == GraphReport.State.LOADING ? 0 : graph.applied());
            Arrays.setAll(closed, site -> Math.min(closed[site], bySite[site]));
        }
        return ranked(closed, 1);
    }

    /** A duty that has not {@linkplain #closed closed} this epoch, if there is one. */
    public OptionalInt dutyBefore(long epoch) {
        return IntStream.range(0, state.record().layout().duties())
                .filter(duty -> closed(duty) < epoch)
                .findFirst();
    }

    /** Every part has a tally, at whichever site, that has passed this epoch. */
    public long tallied() {
        return state.record().layout().allParts().stream()
                .mapToLong(part -> ranked(bySite(peers.tallies(part), TallyReport::applied), 1))
                .min()
                .orElse(0);
    }

    /** Both {@link #finished} and every duty's {@link #closed} have reached this epoch. */
    public long counted(long lateMillis) {
        return IntStream.range(0, state.record().layout().duties())
                .mapToLong(this::closed)
                .reduce(finished(lateMillis), Math::min);
    }

    /** Whether every part has a graph and a tally at some other site that have reached this epoch. */
    boolean canDoWithout(int site, long epoch) {
        return state.record().layout().allParts().stream().allMatch(part -> {
            long[] graphs = bySite(
                    peers.graphs(part), graph -> graph.state() == GraphReport.State.LOADING ? 0 : graph.applied());
            long[] tallies = bySite(peers.tallies(part), TallyReport::applied);
            return IntStream.range(0, graphs.length)
                    .anyMatch(other -> other != site && Math.min(graphs[other], tallies[other]) >= epoch);
        });
    }

    /** The furthest replica at each site. */
    private <T> long[] bySite(List<From<T>> replicas, ToLongFunction<T> epoch) {
        long[] bySite = new long[state.record().sites()];
        for (From<T> replica : replicas) {
            int site = peers.siteOf(replica.node());
            bySite[site] = Math.max(bySite[site], epoch.applyAsLong(replica.report()));
        }
        return bySite;
    }

    /** The highest for rank 1, and so on. It sorts its argument. */
    private static long ranked(long[] epochs, int rank) {
        Arrays.sort(epochs);
        return epochs[epochs.length - rank];
    }
}
