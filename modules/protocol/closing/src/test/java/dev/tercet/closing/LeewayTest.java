package dev.tercet.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.closing.Efforts.Effort;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Part;
import dev.tercet.platform.tuning.Tuning;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeewayTest {
    private final World world = new World(1, Topologies.of(3, 1));
    private final Leeway leeway = new Leeway(world.scheduler(), Tuning.SHIPPED.closing());
    private boolean isAlone;
    private boolean hasCache = true;

    @AfterEach
    void close() {
        world.close();
    }

    @ParameterizedTest
    @CsvSource({
        "true, true, 1.0, 0.9, 0.3, races",
        "true, false, 1.0, 0.9, 0.3, races",
        "true, true, 0.5, 0.2, 0.7, warm",
        "true, true, 0.5, 0.2, 0.95, stores",
        "false, true, 0.5, 0.25, 0.3, races",
        "false, false, 0.5, 0.25, 0.3, warm",
        "false, true, 0.6, 0.5, 0.3, warm",
        "false, true, 0.5, 0.25, 0.7, warm",
        "false, true, 1.0, 0.25, 0.3, races",
        "false, true, 1.0, 0.6, 0.3, stores"
    })
    void whatATwinBeginsWith(boolean alone, boolean cache, double busy, double own, double load, String expected) {
        isAlone = alone;
        hasCache = cache;

        assertThat(after(6, busy, own, load)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 1.0, 0.9, 0.7, races",
        "true, 1.0, 0.9, 0.95, warm",
        "false, 0.7, 0.6, 0.7, races",
        "false, 0.7, 0.3, 0.95, warm",
        "false, 1.0, 0.3, 0.7, races",
        "false, 1.0, 0.6, 0.3, stores",
        "false, 1.0, 0.3, 0.95, stores"
    })
    void whatBecomesOfARace(boolean alone, double busy, double own, double load, String expected) {
        isAlone = alone;
        assertThat(after(6, 0.3, 0.2, 0.2)).isEqualTo("races");

        assertThat(after(6, busy, own, load)).isEqualTo(expected);
    }

    @Test
    void afterAnOverloadItRestsBrieflyAndThenLongerEachTime() {
        after(6, 0.3, 0.2, 0.2);
        after(6, 1.0, 0.6, 0.3);
        assertThat(after(3, 0.3, 0.2, 0.2)).isEqualTo("stores");
        assertThat(after(15, 0.3, 0.2, 0.2)).isEqualTo("races");

        for (int overload = 0; overload < 2; overload++) {
            after(45, 0.3, 0.2, 0.2);
            after(6, 1.0, 0.6, 0.3);
        }
        assertThat(after(18, 0.3, 0.2, 0.2)).isEqualTo("stores");
    }

    @ParameterizedTest
    @CsvSource({"false, 6, stores", "true, 500, races", "true, 700, stores"})
    void onlyOneThatIsAloneOutlastsAPause(boolean alone, int seconds, String expected) {
        isAlone = alone;
        after(6, 0.3, 0.2, 0.2);

        assertThat(after(seconds, 0, 0, 0)).isEqualTo(expected);
    }

    /** The twins' reports are out of step: a spell that has two of one's has one of the other's. */
    private String after(int seconds, double busy, double own, double load) {
        for (int spell = 0; spell < seconds * 5 / 2; spell++) {
            world.runFor(400);
            double swing = spell % 2 == 0 ? 1.0 / 3 : -1.0 / 3;
            List<Effort> twins = List.of(effort("a-1", busy * (1 + swing)), effort("a-2", busy * (1 - swing)));
            leeway.review(new Leeway.Spell(twins, busy > 0, own, load), isAlone, hasCache);
        }
        return leeway.races() ? "races" : leeway.staysWarm() ? "warm" : "stores";
    }

    private static Effort effort(String node, double busy) {
        return new Effort(new Part(0, 0), node, 0, busy, 0, 0);
    }
}
