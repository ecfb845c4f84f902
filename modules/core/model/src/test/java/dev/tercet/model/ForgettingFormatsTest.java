package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgettingFormatsTest {
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(100, 2);

    @Test
    void erasuresKeepTheirBytes() {
        List<Erasure> erasures = List.of(new Erasure(47, 1), new Erasure(300, 200));
        assertThat(HexFormat.of().formatHex(Erasure.encode(erasures))).isEqualTo("3e0000000802022f01ac02c801");
        assertThat(Erasure.decode(Erasure.encode(erasures))).isEqualTo(erasures);
        assertThat(Erasure.decode(HexFormat.of().parseHex("3e0000000801022f01ac02c801")))
                .containsExactly(new Erasure(47, 1, false), new Erasure(300, 200, false));
    }

    @Test
    void anEraThatPutsItsVisitsOffKeepsTheOneBeforeUntilItHasSweptOnce() {
        RetentionPolicy policy = RetentionPolicy.first(60, 0)
                .pacedAt(null, 900, SETTINGS)
                .staggered()
                .resumingAt(9_000)
                .startingAt(1_000);
        assertThat(new String(Json.write(policy.eras().getLast()), StandardCharsets.UTF_8))
                .isEqualTo("{\"seconds\":60,\"from\":1000,\"slot\":1,\"staggered\":true,\"resumes\":9000}");
        assertThat(policy.freeSlots(9_200, SETTINGS)).isEqualTo(5);
        assertThat(policy.freeSlots(9_201, SETTINGS)).isEqualTo(6);
    }

    @Test
    void aSettingIsKeptUntilItsEdgesHaveLeft() {
        RetentionPolicy policy = new RetentionPolicy(List.of(new RetentionPolicy.Era(600, 0, 0, null)))
                .changedTo(60, null, 900, SETTINGS)
                .startingAt(1_000);
        assertThat(new String(Json.write(policy), StandardCharsets.UTF_8))
                .isEqualTo(
                        "{\"eras\":[{\"seconds\":600,\"from\":0,\"slot\":0},{\"seconds\":60,\"from\":1000,\"slot\":1}]}");
        assertThat(policy.changedTo(30, null, 1_800, SETTINGS).eras())
                .map(RetentionPolicy.Era::slot)
                .containsExactly(0, 1, 2);
        assertThat(policy.changedTo(30, null, 1_801, SETTINGS).eras())
                .map(RetentionPolicy.Era::slot)
                .containsExactly(1, 0);
    }

    @Test
    void retentionIsNotTurnedOffUnlessItCanBeTurnedOnAgain() {
        RetentionPolicy policy = RetentionPolicy.NONE;
        for (int change = 1; change <= RetentionPolicy.SLOTS; change++) {
            policy = policy.changedTo(1_000 + change, null, change, SETTINGS).startingAt(change + 1);
        }
        RetentionPolicy full = policy;
        assertThatThrownBy(() -> full.changedTo(0, null, 10, SETTINGS))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
        assertThat(full.changedTo(0, null, 20_000, SETTINGS).eras()).hasSize(2);
    }
}
