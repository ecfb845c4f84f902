package dev.tercet.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.AlertArchive.Mark;
import dev.tercet.api.Alerts.Happening;
import dev.tercet.api.Operations.Identity;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class AlertTopicTest {
    @Test
    void aNewlyFoundedClusterDoesNotResumeAfterAnotherClustersAlert() {
        var last = new ConsumerRecord<>("alerts", 0, 0, "500".getBytes(UTF_8), new byte[0]);
        last.headers().add("tercet.cluster", "first".getBytes(UTF_8));

        assertThat(AlertTopic.idOf(last, new Identity("first", 0), raised())).isEqualTo(500);
        assertThat(AlertTopic.idOf(last, new Identity("restored", 1_000), raised(500L)))
                .isEqualTo(500);
        assertThatThrownBy(() -> AlertTopic.idOf(last, new Identity("new", 0), raised()))
                .hasMessageContaining("a topic of its own");
    }

    @Test
    void aRestoredClusterDoesNotResumeAfterTheAlertOfALaterDrill() {
        var last = new ConsumerRecord<>("alerts", 0, 0, "9001".getBytes(UTF_8), new byte[0]);
        last.headers().add("tercet.cluster", "drill".getBytes(UTF_8));
        assertThat(AlertTopic.idOf(last, new Identity("restored", 1_000), raised(1L)))
                .isEqualTo(AlertTopic.UNKNOWN);
    }

    @Test
    void norAfterThatOfAnEarlierDrill() {
        var last = new ConsumerRecord<>("alerts", 0, 0, "901".getBytes(UTF_8), new byte[0]);
        last.headers().add("tercet.cluster", "drill".getBytes(UTF_8));
        assertThat(AlertTopic.idOf(last, new Identity("restored", 1_000), raised(1L, 2L, 3L)))
                .isEqualTo(AlertTopic.UNKNOWN);
    }

    @Test
    void itResumesAfterTheLastAlertThatItsOriginOrItselfHasSent() {
        assertThat(lastIdAmong("origin 1", "drill 901")).isEqualTo(1);
        assertThat(lastIdAmong("origin 1", "restored 1001", "drill 9001")).isEqualTo(1_001);
        assertThat(lastIdAmong("drill 901")).isZero();
    }

    @Test
    void itResumesAfterAVerdictOnlyIfItHasInheritedThatOne() {
        var last = new ConsumerRecord<>("alerts", 0, 0, "2".getBytes(UTF_8), new byte[0]);
        last.headers().add("tercet.cluster", "origin".getBytes(UTF_8));
        last.headers().add("tercet.event", "fraud".getBytes(UTF_8));
        last.headers().add("tercet.position", "7".getBytes(UTF_8));
        Identity restored = new Identity("restored", 1_000);

        assertThat(AlertTopic.idOf(last, restored, Map.of(2L, List.of(new Mark(2, 7, Happening.FRAUD)))))
                .isEqualTo(7);
        assertThat(AlertTopic.idOf(last, restored, Map.of(2L, List.of(new Mark(2, 9_000, Happening.FRAUD)))))
                .isEqualTo(AlertTopic.UNKNOWN);
    }

    @Test
    void itBeginsAgainIfTheTopicIsShorterThanItsLastEventKnewIt() {
        assertThat(lastIdAmong("restored 1001 1", "restored 1002 2")).isEqualTo(1_002);
        assertThat(lastIdAmong("restored 1001 1", "restored 1003 3")).isZero();
    }

    private static Map<Long, List<Mark>> raised(Long... ids) {
        return Stream.of(ids).map(id -> new Mark(id, id, Happening.RAISED)).collect(Collectors.groupingBy(Mark::id));
    }

    /** One partition has lost the event 2, and has then got the event 1 again. */
    @Test
    void aResendThatWasInterruptedGoesOn() {
        List<TopicPartition> partitions = List.of(new TopicPartition("alerts", 0), new TopicPartition("alerts", 1));
        var consumer = new MockConsumer<byte[], byte[]>("earliest");
        consumer.updateBeginningOffsets(Map.of(partitions.getFirst(), 0L, partitions.getLast(), 0L));
        consumer.updateEndOffsets(Map.of(partitions.getFirst(), 2L, partitions.getLast(), 1L));
        consumer.schedulePollTask(() -> {
            for (var last : List.of(
                    new ConsumerRecord<>("alerts", 0, 1, "1".getBytes(UTF_8), new byte[0]),
                    new ConsumerRecord<>("alerts", 1, 0, "3".getBytes(UTF_8), new byte[0]))) {
                last.headers().add("tercet.ends", "3".getBytes(UTF_8));
                last.headers().add("tercet.pass", (last.partition() == 0 ? "1" : "0").getBytes(UTF_8));
                consumer.addRecord(last);
            }
        });
        assertThat(AlertTopic.progressIn(consumer, partitions, new Identity("live", 0), Map.of()))
                .as("where the command resumes")
                .isEqualTo(new AlertTopic.Progress(1, 1));
    }

    /** Each message is its author, its id and perhaps the sum of the ends. The restored cluster has inherited the alerts 1 to 3. */
    private static long lastIdAmong(String... messages) {
        TopicPartition partition = new TopicPartition("alerts", 0);
        var consumer = new MockConsumer<byte[], byte[]>("earliest") {
            /** The mock forgets what it has delivered, so each reading needs the messages again. */
            @Override
            public synchronized void seek(TopicPartition sought, long from) {
                super.seek(sought, from);
                for (int offset = (int) from; offset < messages.length; offset++) {
                    String[] words = messages[offset].split(" ", 3);
                    var message = new ConsumerRecord<>("alerts", 0, offset, words[1].getBytes(UTF_8), new byte[0]);
                    message.headers().add("tercet.cluster", words[0].getBytes(UTF_8));
                    if (words.length > 2) {
                        message.headers().add("tercet.ends", words[2].getBytes(UTF_8));
                    }
                    addRecord(message);
                }
            }
        };
        consumer.updateBeginningOffsets(Map.of(partition, 0L));
        consumer.updateEndOffsets(Map.of(partition, (long) messages.length));
        return AlertTopic.progressIn(consumer, List.of(partition), new Identity("restored", 1_000), raised(1L, 2L, 3L))
                .position();
    }
}
