package dev.tercet.reading;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteCountriesTest {
    /** Madrid has taken Oslo's region, and Lagos was added without one. */
    private static final List<Status.Site> SITES = List.of(
            site("oslo"),
            site("madrid", new Status.Region("oslo", List.of("47")), new Status.Region("madrid", List.of("34"))),
            site("lagos"));

    @Test
    void aSiteWhoseRegionHasMovedStillRejectsItsNationalNumbers() throws Rejected {
        SiteCountries oslo = SiteCountries.of("oslo", SITES);
        oslo.requireNotNational("4791234567");
        assertThatThrownBy(() -> oslo.requireNotNational("91234567")).hasMessageContaining("+47");
    }

    @Test
    void aSiteThatNeverHadARegionMustBeToldHowToReadNumbers() {
        assertThatThrownBy(() -> SiteCountries.of("lagos", SITES).requireNotNational("8031234567"))
                .hasMessageContaining("--international");
    }

    @Test
    void soMustOneThatHasOnlyTakenOverARegion() {
        List<Status.Site> sites =
                List.of(site("madrid"), site("copenhagen", new Status.Region("madrid", List.of("34"))));
        assertThatThrownBy(() -> SiteCountries.of("copenhagen", sites).requireNotNational("20123456"))
                .hasMessageContaining("--international");
    }

    private static Status.Site site(String name, Status.Region... regions) {
        return new Status.Site(name, true, false, 0, 0, List.of(regions));
    }
}
