package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.fakes.Machine;
import dev.tercet.model.ErrorCode;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
    @Test
    void rulesThatThisNodeHasYetToReadAreLateAndNotGone() {
        try (Gossipers nodes = new Gossipers(2, 1, Map.of())) {
            Machine machine = nodes.world.machine("a-1");
            ClusterState state = nodes.at("a-1").state();
            Schedule schedule = Schedule.FIRST.reaching(100).withNextRules().reaching(300);
            ClusterRecord next = state.record().withRules(UnaryOperator.identity(), Schedule.FIRST);
            machine.run(() -> state.learn(new Progress(9, 250, 200, false, schedule.from(101))));
            assertThatThrownBy(() -> machine.call(() -> state.pastRules(150)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);

            machine.run(() -> state.learn(next));
            assertThat(machine.call(() -> state.pastRules(150)).number()).isEqualTo(1);
            assertThatThrownBy(() -> machine.call(() -> state.pastRules(50)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_GONE);
        }
    }
}
