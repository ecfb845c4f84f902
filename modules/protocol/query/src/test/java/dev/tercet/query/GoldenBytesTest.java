package dev.tercet.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Wire;
import dev.tercet.tally.TallyCalls;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** If this fails, a format has changed, and this release cannot read what the last one stored. */
class GoldenBytesTest {
    @Test
    void theQuestionsToAWholeDuty() {
        TallyCalls.Epochs epochs = new TallyCalls.Epochs(List.of(7L, 8L), 1);
        List<Suspects.Suspect> suspects = List.of(new Suspects.Suspect(47, 5, 0.5, 6));
        assertThat(Stream.<Record>of(
                                new DutyTallies.AskSubscribers(epochs, List.of(47L)),
                                new DutyTallies.AskSurges(2, epochs, 600, 20),
                                new Suspects.Ask(2, 7, 600),
                                new Suspects.Candidates(suspects, suspects))
                        .map(message -> HexFormat.of().formatHex(Wire.encode(message)))
                        .collect(Collectors.joining()))
                .isEqualTo("bf6665706f636873bf69617363656e64696e6782070868726571756972656401ff676e756d6265727381182fff"
                        + "bf6464757479026665706f636873bf69617363656e64696e6782070868726571756972656401ff666c656e6774"
                        + "68190258656c696d697414ffbf6464757479026565706f636807666c656e677468190258ffbf6a6d6f7374436c"
                        + "6f736564819f182f05fb3fe000000000000006ff6764656e73657374819f182f05fb3fe000000000000006ffff");
    }
}
