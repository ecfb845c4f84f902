package dev.tercet.kafka;

import dev.tercet.api.BadRecord;
import dev.tercet.model.Edges;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One of Kafka's messages, and what its format made of it. */
sealed interface Message {
    ConsumerRecord<byte[], byte[]> original();

    record Good(ConsumerRecord<byte[], byte[]> original, Edges records) implements Message {}

    record Bad(ConsumerRecord<byte[], byte[]> original, BadRecord problem) implements Message {}

    static Message read(ConsumerRecord<byte[], byte[]> original, MessageFormat format) {
        Edges records = new Edges(1);
        try {
            if (original.value() != null) {
                format.read(original, records::add);
            }
        } catch (BadRecord e) {
            return new Bad(original, e);
        }
        return records.size() > 0
                ? new Good(original, records)
                : new Bad(original, new BadRecord(1, null, "the message holds no record"));
    }
}
