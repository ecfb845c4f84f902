package dev.tercet.kafka;

import dev.tercet.api.Offsets;
import java.util.List;

/**
 * When sources have begun to read a topic afresh. A mirror's topic has another id and other offsets, so only this shows a
 * source that returns to the first one that its messages may have been saved meanwhile.
 *
 * <p>The cluster keeps each opening as an offset in {@link #TOPIC}. Its group is the topic's id, and its text has the
 * topic's name.
 */
record Openings(Offsets offsets) {
    static final String TOPIC = "kafka-openings";

    /** With a stamp before it, this fits an offset's text. */
    private static final int NAME_LENGTH = 100;

    /** The stamp of the last opening of another topic that may be its mirror, or 0. Mirrors add to a topic's name. */
    long lastOfAMirror(String topicId, String topic) {
        String name = endOf(topic);
        return offsets.all()
                .filter(entry -> !entry.group().equals(topicId))
                .filter(entry -> {
                    String other = entry.offset().substring(entry.offset().indexOf(' ') + 1);
                    return ("." + other + ".").contains("." + name + ".")
                            || ("." + name + ".").contains("." + other + ".");
                })
                .mapToLong(Offsets.Entry::stamp)
                .max()
                .orElse(0);
    }

    /** If saving it is a conflict, another source has just opened the topic, which does as well. */
    Offsets.Advance next(String topicId, String topic) {
        Offsets.Entry last = offsets.own(topicId).get(0);
        Offsets.Move move = last == null
                ? new Offsets.Move(0, null, "0 " + endOf(topic))
                : new Offsets.Move(0, last.offset(), last.stamp() + " " + endOf(topic));
        return new Offsets.Advance(TOPIC, topicId, List.of(move));
    }

    private static String endOf(String topic) {
        return topic.substring(Math.max(0, topic.length() - NAME_LENGTH));
    }
}
