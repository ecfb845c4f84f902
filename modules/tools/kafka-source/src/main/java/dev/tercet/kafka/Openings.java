package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import java.util.List;

/**
 * When sources have begun to read a topic afresh. A mirror's topic has another id and other offsets, so only this shows a
 * source that returns to the first one that its messages may have been saved meanwhile.
 *
 * <p>The cluster keeps each opening as an offset in {@link #TOPIC}. Its group is the topic's id, and its text has a
 * stamp, a hash of the Kafka cluster's id, and the topic's name.
 *
 * @param kafkaId that of the Kafka cluster which this source reads
 */
record Openings(Offsets offsets, String kafkaId) {
    static final String TOPIC = "kafka-openings";

    /** With the rest before it, this fits an offset's text. */
    private static final int NAME_LENGTH = 100;

    /** The stamp of the last opening of another topic that may be its mirror, or 0. */
    long lastOfAMirror(String topicId, String topic) {
        return offsets.all()
                .filter(entry -> !entry.group().equals(topicId)
                        && mayMirror(entry.offset().split(" ", 3), endOf(topic)))
                .mapToLong(Offsets.Entry::stamp)
                .max()
                .orElse(0);
    }

    /** A mirror is in another Kafka cluster, and may add to a topic's name. Clusters may have been given one id. */
    private boolean mayMirror(String[] opening, String name) {
        if (opening.length < 3) {
            return false;
        }
        String own = "." + name + ".";
        String other = "." + opening[2] + ".";
        return opening[1].equals(kafkaHash()) ? own.equals(other) : own.contains(other) || other.contains(own);
    }

    private String kafkaHash() {
        return Integer.toHexString(kafkaId.hashCode());
    }

    /** If saving it is a conflict, another source has just opened the topic, which does as well. */
    Offsets.Advance next(String topicId, String topic) {
        Offsets.Entry last = offsets.own(topicId).get(0);
        String text = (last == null ? 0 : last.stamp()) + " " + kafkaHash() + " " + endOf(topic);
        Offsets.Move move = new Offsets.Move(0, last == null ? null : last.offset(), text);
        return new Offsets.Advance(TOPIC, topicId, List.of(move));
    }

    private static String endOf(String topic) {
        return topic.substring(Math.max(0, topic.length() - NAME_LENGTH));
    }
}
