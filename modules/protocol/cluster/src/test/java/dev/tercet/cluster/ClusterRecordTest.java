package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterRecordTest {
    @Test
    void aMajorityIsOneOfTheSitesThatAreNotRetired() {
        ClusterRecord whole =
                ClusterRecord.first(1, 0, Topologies.of(5, 1), Topologies.layout(Collections.nCopies(5, List.of())));
        ClusterRecord three = whole.with(whole.topology(), List.of(3, 4), whole.layout(), whole.pending());
        assertThat(whole.isMajority(site -> site < 2)).isFalse();
        assertThat(three.isMajority(site -> site < 2)).isTrue();
        assertThat(three.isMajority(site -> site >= 2)).isFalse();
    }
}
