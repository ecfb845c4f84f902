package dev.tercet.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.graph.Changes;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Workers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A simulated node has one thread. Here it gets real ones for applying changes, which touches nothing simulated. */
class ParallelApplyTest {
    /** A clique of so many is enough changes to be shared, and too few records to be split into strands. */
    private static final int PEOPLE = 110;

    private final Rig rig = new Rig(1, false);
    private final Machine machine = rig.machine("a-1");
    private PartStore store;
    private List<Changes> changes;

    @BeforeEach
    void computeALargeEpoch() {
        rig.adapt = ParallelApplyTest::withThreads;
        machine.setThreads(4);
        rig.setFlowing(false);
        rig.start();
        store = rig.store("a-1");
        rig.await("a-1 is whole", store::isWhole);
        changes = machine.call(() -> Rig.changesOf(store, clique(0)));
    }

    private static Edges clique(int first) {
        Edges clique = new Edges(0);
        for (int one = first; one < first + PEOPLE; one++) {
            for (int other = one + 1; other < first + PEOPLE; other++) {
                clique.add(Rig.number(one), Rig.number(other));
            }
        }
        return clique;
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void everyShardTakesItsChangesOnce() {
        machine.run(() -> store.stage(changes));
        assertThat(machine.call(() -> Rig.readRows(store)).value().values())
                .hasSize(PEOPLE)
                .allMatch(row -> row.size() == PEOPLE - 1);
    }

    @Test
    void andSoItDoesInAReplay() {
        machine.run(() -> {
            long before = store.position();
            store.stage(changes);
            store.stage(Rig.changesOf(store, clique(PEOPLE)));
            store.stage(Rig.changesOf(store, clique(2 * PEOPLE)));
            assertThat(new Workers(4).forInput(store.commit(before + 1)).threads())
                    .isEqualTo(4);
            var rows = Rig.readRows(store).value();
            store.seek(before);
            assertThat(Rig.readRows(store).value()).isNotEqualTo(rows);

            store.seek(before + 1);

            assertThat(Rig.readRows(store).value()).isEqualTo(rows);
        });
    }

    @Test
    void aReplicaThatStandsByReplaysOnHalfOfTheThreads() {
        Replica replica = Objects.requireNonNull(store.opened());
        assertThat(replica.replayWorkers().threads()).isEqualTo(4);

        store.standBy(true);

        assertThat(replica.replayWorkers().threads()).isEqualTo(2);
    }

    @Test
    void changesThatDoNotFitOneShardLeaveNothingInTheOthers() {
        List<Changes> repeated = new ArrayList<>(changes);
        repeated.addFirst(changes.getFirst());
        assertThatThrownBy(() -> machine.run(() -> store.stage(repeated)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT);

        rig.setFlowing(true);
        rig.world.runFor(2_000);
        rig.assertAllExact();
    }

    private static Platform withThreads(Platform platform) {
        return platform.withScheduler((Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals("workers")
                                ? new Workers((int) arguments[0])
                                : method.invoke(platform.scheduler(), arguments);
                    } catch (InvocationTargetException thrown) {
                        throw thrown.getCause();
                    }
                }));
    }
}
