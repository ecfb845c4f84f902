package dev.tercet.kafka;

import java.util.List;

/**
 * How far some messages' timestamps were ahead of the cluster's time when they were first read. No message is written
 * after it is read, so this corrects a producer's fast clock.
 *
 * @param millis the greatest lead
 * @param since when the first of those messages was read
 */
record ClockLead(long millis, long since) {
    static final ClockLead NONE = new ClockLead(0, Long.MAX_VALUE);

    static ClockLead of(List<Message> messages, long readMillis) {
        long latest = messages.stream()
                .mapToLong(message -> message.original().timestamp())
                .max()
                .orElse(readMillis);
        return latest > readMillis ? new ClockLead(latest - readMillis, readMillis) : NONE;
    }

    ClockLead and(ClockLead other) {
        return new ClockLead(Math.max(millis, other.millis), Math.min(since, other.since));
    }

    /** Other producers' clocks may be right, so no message is dated back to before the lead was seen. */
    long writtenAt(Message message) {
        long timestamp = message.original().timestamp();
        return Math.min(timestamp, Math.max(timestamp - millis, since));
    }
}
