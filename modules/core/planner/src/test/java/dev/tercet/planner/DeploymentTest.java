package dev.tercet.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tercet.model.Topology;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeploymentTest {
    private static final Topology HALVARD = Topology.halvard();
    private static final Traffic TRAFFIC = Traffic.expected(HALVARD);
    private static final Forecast FORECAST = Forecast.of(HALVARD, Set.of(), TRAFFIC, Planner.plan(HALVARD, TRAFFIC));
    private static final long EDGES = 100_000_000_000L;
    private static final long GIB = 1L << 30;

    @Test
    void aHundredBillionEdgesTakeAFewMachines() {
        Deployment deployment = size(EDGES, 1_800, 500_000);
        assertThat(deployment.machines()).isBetween(10, 40);
        assertThat(deployment.sites().stream()
                                .mapToLong(Deployment.Site::diskBytes)
                                .sum()
                        / EDGES)
                .isBetween(50L, 61L);
    }

    /** Oslo's cores are those of the whole run, and its bytes are scaled up from a twelfth of it. See journal/real-size.md. */
    @Test
    void itAgreesWithTheRunAtTheRealSize() {
        Topology topology = HALVARD.with(HALVARD.settings().withForgetting(2_251_338, 86_400));
        Deployment.Machine machine = new Deployment.Machine(4, 16 * GIB, 48 * GIB, 150_000);
        Deployment.Site oslo = Deployment.of(
                        topology, FORECAST, new Deployment.Goal(30_000_000_000L, 8_640_000_000L, machine))
                .sites()
                .getFirst();
        assertThat(oslo.machines()).isCloseTo(24, withinPercentage(10));
        assertThat(oslo.busyCores()).isCloseTo(24 * 0.37, withinPercentage(25));
        // A machine had 2.57 GB, of which its tallies took 1.77 at 39 bytes a number. Their records are 16 bytes
        // smaller now.
        assertThat(oslo.memoryBytes())
                .isCloseTo(24 * (2_570_000_000L - 1_770_000_000L * 16 / 39), withinPercentage(25));
        // That run was too short to have files of days, which take 2.5 bytes for each subscriber and day.
        long daysBytes = (long) (FORECAST.tallied().getFirst() * 31 * 2.5);
        assertThat(oslo.diskBytes() - daysBytes).isCloseTo(24 * 19_800_000_000L, withinPercentage(25));
    }

    /** The constant was fitted to the second of these peaks. See journal/sizing.md. */
    @Test
    void thePartsSetThePeakAsTheyDidInTheMeasuredRuns() {
        Deployment.Machine rented = new Deployment.Machine(4, 16 * GIB, 48 * GIB, 150_000);
        Deployment.Peak realSize = withParts(12, 30_000_000_000L, rented).peak();
        assertThat(realSize.recordsPerS())
                .as("the plan errs on the safe side of the 12.7M that were measured")
                .isBetween(12_700_000L * 8 / 10, 12_700_000L);
        assertThat(realSize.limit()).isEqualTo("counting");

        Deployment tooFewParts = withParts(4, 220_000_000L, new Deployment.Machine(8, 32 * GIB, 1_800 * GIB, 500_000));
        assertThat(tooFewParts.peak().recordsPerS()).isCloseTo(3_400_000L, withinPercentage(10));
        assertThat(size(EDGES, 1_800, 500_000).peak().recordsPerS()).isGreaterThan(2 * 2_000_000L * 9 / 10);
    }

    @Test
    void theForecastHasWhatShadowsCopy() {
        // Runs sent 11.4 to 13.3 bytes a record (journal/sketches.md).
        assertThat(FORECAST.bytesPerRecord()).isCloseTo(12.4, withinPercentage(20));
    }

    private static Deployment withParts(int parts, long edges, Deployment.Machine machine) {
        Topology topology = HALVARD.with(
                HALVARD.settings().withForgetting(2_251_338, 86_400).withParts(parts, 4));
        return Deployment.of(topology, FORECAST, new Deployment.Goal(edges, 8_640_000_000L, machine));
    }

    @Test
    void theMachinesLastUntilTheirFirstLimitAndNotUntilTheirDisksAreFull() {
        Deployment deployment = size(EDGES, 1_800, 500_000);
        assertThat(deployment.firstFull().runsOutOf()).isEqualTo("memory");
        assertThat(size(deployment.edgesWhenFull() + 1, 1_800, 500_000).machines())
                .isGreaterThan(deployment.machines());
        assertThat(deployment.daysUntilFull()).isBetween(3.0, 4.0);

        Deployment smallDisks = size(EDGES, 100, 500_000);
        assertThat(smallDisks.firstFull().runsOutOf()).isEqualTo("disk");
        assertThat(smallDisks.edgesWhenFull()).isGreaterThan(EDGES * 3 / 2);
    }

    @Test
    void racingTakesMoreMachinesButUnderTwiceAsManyWhereReadsAreScarce() {
        Deployment deployment = size(EDGES, 1_800, 50_000);

        assertThat(deployment.machinesToRace()).isBetween(deployment.machines() + 1, 2 * deployment.machines());
        assertThat(size(EDGES / 1_000, 1_800, 50_000).machinesToRace()).isEqualTo(5 * 4);
    }

    @Test
    void whateverIsScarcestSetsTheNumberOfMachines() {
        assertThat(size(EDGES, 100, 500_000).sites())
                .allMatch(site -> site.limit().equals("disk"));
        assertThat(size(EDGES, 1_800, 50_000).sites())
                .allMatch(site -> site.limit().equals("reads"));
        assertThat(size(EDGES / 1_000, 1_800, 50_000).sites())
                .allMatch(site -> site.readsPerS() == 0 && site.machines() == 2);
    }

    private static Deployment size(long edges, long diskGib, long readsPerS) {
        Deployment.Machine machine = new Deployment.Machine(8, 32 * GIB, diskGib * GIB, readsPerS);
        return Deployment.of(HALVARD, FORECAST, new Deployment.Goal(edges, 8_640_000_000L, machine));
    }
}
