package dev.tercet.kafka;

import dev.tercet.api.BadRecord;
import dev.tercet.api.Ingest;
import dev.tercet.api.RecordSink;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** What comes next in a partition. */
sealed interface Message {
    /** @param calledAt the start of the minute of its calls, or {@link Ingest#ANY_TIME} */
    record Good(ConsumerRecord<byte[], byte[]> original, Edges records, long calledAt, Witness witness)
            implements Message {}

    record Bad(ConsumerRecord<byte[], byte[]> original, BadRecord problem) implements Message {}

    /**
     * Offsets that rightly hold no call, such as those of tombstones, deletes and the markers of transactions.
     *
     * @param messages how many of them hold a message
     * @param last of those messages
     */
    record Skip(
            OffsetAndMetadata to, int messages, @Nullable Witness last) implements Message {
        Skip and(Skip next) {
            return new Skip(next.to, messages + next.messages, next.last == null ? last : next.last);
        }
    }

    /** The brokers have lost their messages from this offset on, and give those offsets to new ones. */
    record Rewind(long to) implements Message {}

    static Message read(ConsumerRecord<byte[], byte[]> original, MessageFormat format) {
        Edges records = new Edges(1);
        var sink = new RecordSink() {
            long minute = Ingest.ANY_TIME;

            @Override
            public void add(long first, long second) {
                records.add(first, second);
            }

            @Override
            public RecordSink at(long calledAt) {
                minute = Dates.stampOf(Dates.of(calledAt));
                return this;
            }
        };
        try {
            if (original.value() == null || !format.read(original, sink)) {
                return new Skip(
                        new OffsetAndMetadata(original.offset() + 1, original.leaderEpoch(), ""),
                        1,
                        Witness.of(original));
            }
        } catch (BadRecord e) {
            return new Bad(original, e);
        }
        return records.size() > 0
                ? new Good(original, records, sink.minute, Witness.of(original))
                : new Bad(original, new BadRecord(1, null, "the message holds no record"));
    }
}
