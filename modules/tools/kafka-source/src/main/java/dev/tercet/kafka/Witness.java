package dev.tercet.kafka;

import dev.tercet.model.Numbers;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A message by which a partition's log is known again, since brokers that are put back from a copy give the same offsets
 * and leader epochs to other messages.
 *
 * @param hash of its timestamp and value. It outlives erasures, so it is far too short to tell whom the message named
 */
record Witness(long offset, int hash) {
    private static final int HASH_BITS = 20;

    static Witness of(ConsumerRecord<byte[], byte[]> message) {
        long hash = Numbers.hash(message.timestamp(), Arrays.hashCode(message.value()));
        return new Witness(message.offset(), (int) (hash >>> (Long.SIZE - HASH_BITS)));
    }
}
