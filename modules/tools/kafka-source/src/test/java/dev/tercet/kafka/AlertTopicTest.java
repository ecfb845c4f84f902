package dev.tercet.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Operations.Identity;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class AlertTopicTest {
    @Test
    void aNewlyFoundedClusterDoesNotResumeAfterAnotherClustersAlert() {
        var last = new ConsumerRecord<>("alerts", 0, 0, "500".getBytes(UTF_8), new byte[0]);
        last.headers().add("tercet.cluster", "first".getBytes(UTF_8));

        assertThat(AlertTopic.idOf(last, new Identity("first", 0), Set.of())).isEqualTo(500);
        assertThat(AlertTopic.idOf(last, new Identity("restored", 1_000), Set.of(500L)))
                .isEqualTo(500);
        assertThatThrownBy(() -> AlertTopic.idOf(last, new Identity("new", 0), Set.of()))
                .hasMessageContaining("a topic of its own");
    }

    @Test
    void aRestoredClusterDoesNotResumeAfterTheAlertOfALaterDrill() {
        var last = new ConsumerRecord<>("alerts", 0, 0, "9001".getBytes(UTF_8), new byte[0]);
        last.headers().add("tercet.cluster", "drill".getBytes(UTF_8));
        assertThat(AlertTopic.idOf(last, new Identity("restored", 1_000), Set.of(1L)))
                .isEqualTo(AlertTopic.UNKNOWN);
    }

    @Test
    void norAfterThatOfAnEarlierDrill() {
        var last = new ConsumerRecord<>("alerts", 0, 0, "901".getBytes(UTF_8), new byte[0]);
        last.headers().add("tercet.cluster", "drill".getBytes(UTF_8));
        assertThat(AlertTopic.idOf(last, new Identity("restored", 1_000), Set.of(1L, 2L, 3L)))
                .isEqualTo(AlertTopic.UNKNOWN);
    }
}
