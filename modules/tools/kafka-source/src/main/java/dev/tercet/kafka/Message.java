package dev.tercet.kafka;

import dev.tercet.api.BadRecord;
import dev.tercet.api.Ingest;
import dev.tercet.api.RecordSink;
import dev.tercet.client.CallTimeLimits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One of Kafka's messages, and what its format made of it. */
sealed interface Message {
    ConsumerRecord<byte[], byte[]> original();

    /** @param calledAt the start of the minute of its calls, or {@link Ingest#ANY_TIME} */
    record Good(ConsumerRecord<byte[], byte[]> original, Edges records, long calledAt) implements Message {
        /** The time of its batch. It follows from the slice, so a replay gives the same. */
        long batchTimeIn(Slice slice) {
            return calledAt == Ingest.ANY_TIME ? calledAt : CallTimeLimits.ofBatch(calledAt, slice.keptDates());
        }

        LongStream numbers() {
            return IntStream.range(0, records.size())
                    .boxed()
                    .flatMapToLong(i -> LongStream.of(records.first(i), records.second(i)));
        }

        /**
         * Its records, but for those of a number that has been erased since the given stamp.
         *
         * @param erased when each number was last erased
         */
        Edges recordsLeftBy(Map<Long, Long> erased, long since) {
            if (erased.isEmpty()) {
                return records;
            }
            LongPredicate stays = number -> erased.getOrDefault(number, Long.MIN_VALUE) < since;
            Edges left = new Edges(records.size());
            for (int i = 0; i < records.size(); i++) {
                if (stays.test(records.first(i)) && stays.test(records.second(i))) {
                    left.add(records.first(i), records.second(i));
                }
            }
            return left;
        }
    }

    record Bad(ConsumerRecord<byte[], byte[]> original, BadRecord problem) implements Message {}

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
            if (original.value() != null) {
                format.read(original, sink);
            }
        } catch (BadRecord e) {
            return new Bad(original, e);
        }
        return records.size() > 0
                ? new Good(original, records, sink.minute)
                : new Bad(original, new BadRecord(1, null, "the message holds no record"));
    }
}
