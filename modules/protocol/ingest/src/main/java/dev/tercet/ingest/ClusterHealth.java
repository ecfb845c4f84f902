package dev.tercet.ingest;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.Diagnosis;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.cluster.Report;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.AdmissionTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Reads gossip several times a second, for the limits on ingest that disks, heaps and links set. */
final class ClusterHealth {
    final Admission admission;
    private final AdmissionTuning tuning;
    private final long freshMillis;
    private final ClusterState state;
    private final Peers peers;
    private final LinkHealth links;
    private final Diagnosis diagnosis;
    private Optional<TercetException> shortage = Optional.empty();
    private EpochLimit.Budget epochBudget;
    private LongSupplier roomBytes = () -> 0;

    ClusterHealth(Platform platform, ClusterState state, Peers peers, LinkHealth links, Diagnosis diagnosis) {
        this.tuning = platform.tuning().admission();
        this.freshMillis = platform.tuning().deadlines().freshMillis;
        this.state = state;
        this.peers = peers;
        this.links = links;
        this.diagnosis = diagnosis;
        admission = new Admission(platform, state, peers, diagnosis);
        epochBudget = findEpochBudget();
    }

    void refresh() {
        shortage = hasSecondSite()
                ? peers.liveReports().stream()
                        .flatMap(report -> shortageAt(report).stream())
                        .findFirst()
                : refusal(ErrorCode.NO_SECOND_SITE, "no other site is within reach to take a second copy");
        epochBudget = findEpochBudget();
        admission.refresh();
    }

    /** The refusal for every new batch at this site, if there is one. */
    Optional<TercetException> shortage() {
        return shortage;
    }

    /** What is too full for more batches to be taken, in words. */
    List<String> shortages() {
        List<String> found = new ArrayList<>();
        for (Report report : peers.liveReports()) {
            shortageAt(report).map(TercetException::getMessage).ifPresent(found::add);
            report.lanes().stream()
                    .filter(lane -> isFull(lane.backlogBytes())
                            && lane.site() < state.record().sites())
                    .map(lane -> new LaneId(lane.site(), lane.index())
                            .name(state.record().topology()))
                    .forEach(lane -> found.add("the buffer of lane " + lane + " is full"));
        }
        return found;
    }

    void findRoomWith(LongSupplier bytesPerLane) {
        roomBytes = bytesPerLane;
    }

    /**
     * Whether a lane that holds this much must refuse batches. While T is fresh, it holds them only because some part
     * is not at two sites yet. That may take hours, so it may then pass its limit as far as the disks allow.
     */
    boolean isFull(long storedBytes) {
        return storedBytes >= state.record().settings().backlogMb() << 20
                && (lagMillis() >= freshMillis || storedBytes >= roomBytes.getAsLong());
    }

    EpochLimit.Budget epochBudget() {
        return epochBudget;
    }

    boolean hasSmallHeap() {
        return epochBudget.records() < tuning.largePassesFromRecords;
    }

    long lagMillis() {
        return diagnosis.lagMillis();
    }

    boolean hasSecondSite() {
        return IntStream.range(0, state.record().sites())
                .anyMatch(site -> site != state.site() && links.isLinkUp(state.site(), site));
    }

    /** A node that is down counts too, since it has to go through these epochs when it returns. */
    private EpochLimit.Budget findEpochBudget() {
        ClusterRecord record = state.record();
        long records = IntStream.range(0, record.sites())
                .filter(site -> !record.isRetired(site))
                .mapToObj(record.topology()::nodeNames)
                .flatMap(List::stream)
                .flatMap(node -> peers.report(node).stream())
                .mapToLong(report -> EpochLimit.recordsThatFit(report, tuning))
                .min()
                .orElse(tuning.minEpochRecords);
        return new EpochLimit.Budget(records, record.sites() * record.settings().lanesPerSite());
    }

    private Optional<TercetException> shortageAt(Report report) {
        return report.diskFreeBytes() < tuning.minFreeDiskBytes
                ? refusal(ErrorCode.DISK_FULL, "the disk of " + report.node() + " is nearly full")
                : Optional.empty();
    }

    private static Optional<TercetException> refusal(ErrorCode code, String why) {
        return Optional.of(new TercetException(code, why));
    }
}
