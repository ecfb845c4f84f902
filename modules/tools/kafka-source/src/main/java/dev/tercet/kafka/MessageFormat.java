package dev.tercet.kafka;

import dev.tercet.api.BadRecord;
import dev.tercet.api.RecordSink;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Finds the records in a message that has a value. Several threads use it at once. */
public interface MessageFormat {
    /**
     * Fails with a {@link BadRecord} if the message belongs with the dead letters. Its reason is counted, so it must not
     * quote the message. Any other failure ends the source, and the message is read again at the next start.
     * All records of one message have one time.
     *
     * @return false for a message that rightly holds no call, such as the note that a database's row was deleted
     */
    boolean read(ConsumerRecord<byte[], byte[]> message, RecordSink sink);
}
