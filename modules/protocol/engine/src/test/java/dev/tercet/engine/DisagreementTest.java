package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.FolderCheck;
import dev.tercet.platform.LabelledDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One node holds wrong data that passes every checksum, as a bug or faulty memory could leave it. */
@Tag("slow")
class DisagreementTest {
    private Cluster cluster;
    private World world;
    private Machine victim;

    @BeforeEach
    void start() {
        use(new Cluster());
    }

    private void use(Cluster stopped) {
        cluster = stopped.startAll();
        world = cluster.world;
        victim = world.machine("b-1");
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    /** The files come from a second run of the same cluster, which was sent more edges. That spoils the totals. */
    @Test
    void aWrongGraphGivesNoWrongAnswer() {
        assertNoWrongAnswerUntilItIsReplaced(this::forgeGraphs);
    }

    /** No edge arrives after the forgery, so the tallies agree. */
    @Test
    void aRestartDoesNotHideThatGraphsDiffer() {
        beginADisputeOfGraphs();

        world.machines().forEach(Machine::kill);
        world.machines().forEach(cluster::start);

        List<TercetException> refusals = new ArrayList<>();
        for (int attempt = 0; attempt < 40; attempt++) {
            world.runFor(1_000);
            if (cluster.statusIfUp().isPresent()) {
                refusals.add(
                        catchThrowableOfType(TercetException.class, () -> cluster.operate(Operations::endDispute)));
            }
        }
        assertThat(refusals)
                .doesNotContainNull()
                .map(Throwable::getMessage)
                .anyMatch(why -> why.contains("still differs"));
        assertDisputed();

        victim.wipe();
        world.runFor(10_000);
        cluster.start(victim);
        world.runFor(35_000);
        cluster.operate(Operations::endDispute);
        cluster.awaitWhole();
        cluster.grow(5);
        cluster.assertExact();
    }

    @Test
    void statusBlamesNobodyOnceTheWrongNodeIsGone() {
        beginADisputeOfGraphs();
        assertThat(cluster.status().heldBackBy())
                .anyMatch(cause -> cause.detail().contains("b-1"));

        victim.wipe();
        world.runFor(10_000);

        assertThat(cluster.status().heldBackBy())
                .noneMatch(cause -> cause.detail().contains("odd ones out"));
    }

    @Test
    void norThatAWrongGraphWhichIsBehindDiffers() {
        cluster.grow(40);
        world.runFor(60_000);
        forgeGraphs();
        cluster.grow(20);
        cluster.start(victim);
        world.runFor(40_000);
        assertDisputed();

        world.machines().forEach(Machine::kill);
        world.machines().forEach(cluster::start);
        world.runFor(40_000);

        assertThat(catchThrowableOfType(TercetException.class, () -> cluster.operate(Operations::endDispute)))
                .as("the refusal to end the dispute")
                .hasMessageContainingAll("still differs", "b-1");

        victim.wipe();
        world.runFor(10_000);
        cluster.start(victim);
        world.runFor(35_000);
        cluster.operate(Operations::endDispute);
        cluster.awaitWhole();
        cluster.grow(5);
        cluster.assertExact();
    }

    /** Only a log can show that, since after a restart each replica remembers just its last epoch. */
    @Test
    void aRightReplicaThatIsBehindNeedNotBeEmptied() {
        Machine behind = world.machine("c-1");
        cluster.grow(40);
        world.runFor(60_000);
        forgeGraphs();
        behind.kill();
        cluster.grow(20);
        cluster.start(victim);
        cluster.await(
                status -> status.heldBackBy().stream()
                        .anyMatch(cause -> cause.kind().equals("alarm")),
                40_000);
        victim.wipe();

        world.machines().forEach(Machine::kill);
        world.machines().forEach(cluster::start);
        world.runFor(35_000);

        cluster.operate(Operations::endDispute);
        cluster.awaitWhole();
        cluster.grow(5);
        cluster.assertExact();
    }

    /** The other tallies have trimmed their logs, so the emptied one needs a copy, which it cannot get during a dispute. */
    @Test
    void aReplicaThatWaitsForACopyCountsAsEmpty() {
        cluster.close();
        use(new Cluster(5, Topologies.of(4, 2, new Settings(null, null, null, 10, null).withParts(2, 2))));
        for (int round = 0; round < 40; round++) {
            cluster.grow(2);
            world.runFor(3_000);
        }
        forge(world.machine("d-1"), "tallies/3-", path -> path.replace("/3-", "/1-"));
        cluster.start(victim);
        world.runFor(30_000);
        assertDisputed();

        victim.boot();
        List.of("graphs", "tallies").forEach(labelled(victim)::delete);
        cluster.start(victim);
        world.runFor(35_000);

        cluster.operate(Operations::endDispute);
        cluster.awaitWhole();
        cluster.grow(5);
        cluster.assertExact();
    }

    private void beginADisputeOfGraphs() {
        cluster.grow(40);
        world.runFor(60_000);
        forgeGraphs();
        cluster.start(victim);
        world.runFor(40_000);
        assertDisputed();
    }

    private void forgeGraphs() {
        try (Cluster other = new Cluster().startAll()) {
            other.grow(55);
            other.world.runFor(world.elapsedMillis() - other.world.elapsedMillis() - 2_000);
            forge(other.world.machine(victim.name()), "graphs/", path -> path);
        }
    }

    /** Another site's tallies have the right totals, but other subscribers' counts. */
    @Test
    void aWrongTallyGivesNoWrongAnswer() {
        assertNoWrongAnswerUntilItIsReplaced(
                () -> forge(world.machine("d-1"), "tallies/3-", path -> path.replace("/3-", "/1-")));
    }

    private void assertNoWrongAnswerUntilItIsReplaced(Runnable forgery) {
        cluster.grow(40);
        world.runFor(60_000);
        Moment past = Moment.asOf(cluster.lastStamp());
        Runnable askForRings =
                () -> cluster.call("c-1", engine -> engine.answers().rings(60, 5, past));
        askForRings.run();
        forgery.run();
        cluster.start(victim);
        world.runFor(30_000);
        for (int round = 0; round < 30; round++) {
            cluster.grow(1);
            world.machines().forEach(machine -> cluster.answersExactlyIfAtAll(machine.name(), Moment.LATEST));
        }
        world.runFor(5_000);
        assertDisputed();
        assertThatThrownBy(askForRings::run).as("a cached search").hasMessageContaining("disagree");

        // The others may be wrong too, so losing one side of the dispute must not end it.
        victim.wipe();
        world.runFor(10_000);
        assertDisputed();

        cluster.start(victim);
        // Graphs remember a difference for three comparisons.
        world.runFor(35_000);
        cluster.operate(Operations::endDispute);
        cluster.awaitWhole();
        cluster.grow(5);
        cluster.assertExact();
        assertThat(cluster.answersExactlyIfAtAll("b-1", Moment.atLeast(cluster.lastStamp())))
                .isTrue();
    }

    private void assertDisputed() {
        Status status = cluster.status();
        assertThat(status.state()).isEqualTo(Status.State.FROZEN);
        assertThat(status.heldBackBy())
                .anyMatch(
                        cause -> cause.kind().equals("alarm") && cause.remedy().contains("tercet end-dispute"));
        assertThat(cluster.answersExactlyIfAtAll("c-1", Moment.LATEST)).isFalse();
    }

    /** Gives the victim the other machine's files, under labels of its own. */
    private void forge(Machine source, String prefix, UnaryOperator<String> rename) {
        victim.boot();
        Disk from = labelled(source);
        Disk to = labelled(victim);
        to.paths().stream()
                .filter(path -> path.startsWith(rename.apply(prefix)))
                .forEach(to::delete);
        from.paths().stream()
                .filter(path -> path.startsWith(prefix))
                .forEach(path -> to.replace(rename.apply(path), from.readAll(path)));
    }

    private static Disk labelled(Machine machine) {
        return new LabelledDisk(
                machine.platform(),
                FolderCheck.ownerOf(machine.platform().disk(), machine.name()).orElseThrow());
    }
}
