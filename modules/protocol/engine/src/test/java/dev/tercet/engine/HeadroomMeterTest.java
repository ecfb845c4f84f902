package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tercet.api.Headroom;
import dev.tercet.api.Headroom.Capacity;
import dev.tercet.api.Headroom.Resource;
import dev.tercet.cluster.ClockState;
import dev.tercet.cluster.Fitness;
import dev.tercet.cluster.GraphReport;
import dev.tercet.cluster.LaneReport;
import dev.tercet.cluster.Lead;
import dev.tercet.cluster.Pulse;
import dev.tercet.cluster.Report;
import dev.tercet.cluster.Usage;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Part;
import dev.tercet.model.Topology;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class HeadroomMeterTest {
    private static final Topology TOPOLOGY = Topologies.of(2, 3);
    private static final long GIB = 1L << 30;

    private final HeadroomMeter meter = new HeadroomMeter(Tuning.SHIPPED.engine());
    private LongUnaryOperator freeBytesAt = _ -> 1_000 * GIB;
    private long seconds;
    private long records;
    private long busyMillis;
    private long sentBytes;

    @Test
    void theProcessorsCostAtAnyRateIsNotHeldAgainstTheRecords() {
        run(60, 0, 20, 0, 0);
        assertThat(meter.estimate(TOPOLOGY, false).capacity()).isNull();

        run(60, 100_000, 40, 25, 0);
        assertThat(capacity(false)).isEqualTo(new Capacity(350_000, 29, true, Resource.PROCESSORS, "a-1"));
    }

    @Test
    void aTeamIsAsSlowAsItsHardestWorkerAndNotAsATwinThatLosesItsRace() {
        run(60, 100_000, 10, 50, 0);
        assertThat(capacity(false)).isEqualTo(new Capacity(200_000, 50, false, Resource.COUNTING, "a-2"));
    }

    @Test
    void aLinkMayBeTheLimit() {
        run(60, 100_000, 10, 10, (long) (0.8 * TOPOLOGY.link(0, 1).mbitS() * 125_000));
        assertThat(capacity(false)).isEqualTo(new Capacity(125_000, 80, false, Resource.LINK, "a to b"));
    }

    @Test
    void aLightLoadGivesNoEstimateAndAnOverloadLeavesNothing() {
        run(60, 100_000, 30, 10, 0);
        assertThat(meter.estimate(TOPOLOGY, false).capacity()).isNull();
        assertThat(capacity(true)).isEqualTo(new Capacity(100_000, 100, false, Resource.PROCESSORS, "a-1"));
    }

    @Test
    void theProcessorsGiveOnlyALowerBoundUntilTheyAreNearlyFull() {
        run(60, 100_000, 60, 30, 0);
        assertThat(capacity(false)).isEqualTo(new Capacity(150_000, 67, true, Resource.PROCESSORS, "a-1"));

        run(60, 120_000, 75, 30, 0);
        assertThat(capacity(false)).isEqualTo(new Capacity(144_000, 83, false, Resource.PROCESSORS, "a-1"));
    }

    @Test
    void aDiskLastsByItsTrendAndNotByItsRewritesOrOneMove() {
        freeBytesAt = second -> 1_000 * GIB - second % 600 * GIB / 60 - (second > 1_000 ? 300 * GIB : 0);
        run(3_600, 0, 0, 0, 0);
        assertThat(meter.withoutCapacity().disk()).isNull();

        freeBytesAt = second -> 700 * GIB - second % 600 * GIB / 60 - (second - 3_600) * GIB / 360;
        run(10 * 3_600, 0, 0, 0, 0);
        Headroom headroom = meter.withoutCapacity();
        assertThat(Objects.requireNonNull(headroom.disk()).secondsLeft()).isCloseTo(60 * 3_600L, withinPercentage(10));
        assertThat(headroom.memory()).isNull();
    }

    private Capacity capacity(boolean isOverloaded) {
        return Objects.requireNonNull(meter.estimate(TOPOLOGY, isOverloaded).capacity());
    }

    /** Node a-1 has the lane, a-2 works hardest in its team, and a-3 is a-1's twin, which is always busy. */
    private void run(int forSeconds, long recordsPerS, int processorPercent, int busyPercent, long bytesPerS) {
        for (long end = seconds + forSeconds; seconds < end; ) {
            seconds += 2;
            records += 2 * recordsPerS;
            busyMillis += 20L * busyPercent;
            sentBytes += 2 * bytesPerS;
            LaneReport lane = new LaneReport(0, 0, 1, 0, 0, records, "b-1", true, List.of(), false);
            meter.observe(
                    1_000 * seconds,
                    List.of(
                            report("a-1", List.of(lane), 0, busyMillis, busyMillis / 3, processorPercent, sentBytes),
                            report("a-2", List.of(), 1, busyMillis, busyMillis, 0, 0),
                            report("a-3", List.of(), 0, 1_000 * seconds, 1_000 * seconds, 0, 0)));
        }
    }

    private Report report(
            String node, List<LaneReport> lanes, int part, long busy, long own, int processorPercent, long sent) {
        GraphReport graph = new GraphReport(
                new Part(0, part),
                GraphReport.State.READY,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                new Lead(Lead.Role.OWN_SITE, busy, own));
        return new Report(
                node,
                1,
                seconds,
                lanes,
                List.of(),
                List.of(graph),
                List.of(),
                List.of(),
                GIB,
                freeBytesAt.applyAsLong(seconds),
                0,
                ClockState.STEPPING,
                List.of(0L, sent),
                0,
                List.of(),
                null,
                null,
                new Usage(List.of(), 0, 0, processorPercent),
                GIB,
                Fitness.FIT,
                Pulse.UNKNOWN);
    }
}
