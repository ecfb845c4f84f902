package dev.tercet.kafka;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps malformed messages and those that could undo an erasure, with headers that say where each came from and what is
 * wrong with it. One that is too large for the topic is kept in pieces.
 */
final class DeadLetters implements AutoCloseable {
    interface Sent {
        /** Returns once the topic has the letter. */
        void await() throws InterruptedException;
    }

    private static final int LARGEST_LETTER_BYTES = 16 << 20;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final Producer<byte[], byte[]> producer;
    private final String topic;

    DeadLetters(Producer<byte[], byte[]> producer, String topic) {
        this.producer = producer;
        this.topic = topic;
    }

    static DeadLetters connect(Map<String, String> kafka, String topic) {
        return new DeadLetters(
                new KafkaProducer<>(settings(kafka), new ByteArraySerializer(), new ByteArraySerializer()), topic);
    }

    static Map<String, Object> settings(Map<String, String> kafka) {
        Map<String, Object> settings = new HashMap<>(kafka);
        // A message that came compressed may be far above the producer's own limit, which applies before compression.
        settings.putIfAbsent(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, LARGEST_LETTER_BYTES);
        settings.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "gzip");
        // The feed of changes may share these settings, and its id is no business of this producer.
        settings.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        return settings;
    }

    /**
     * A send can block for a minute before it fails, as when the topic is missing. Such a failure is thrown at once, so
     * that the next letter is not tried.
     */
    Sent send(ConsumerRecord<byte[], byte[]> message, String problem) throws InterruptedException {
        ProducerRecord<byte[], byte[]> letter = new ProducerRecord<>(topic, message.key(), message.value());
        message.headers().forEach(letter.headers()::add);
        Future<?> whole = producer.send(labelled(letter, message, problem));
        Sent sent = () -> {
            if (!fits(whole)) {
                byte[] value = Objects.requireNonNullElse(message.value(), new byte[0]);
                sendPiece(message, problem, value, 0, value.length);
            }
        };
        if (!whole.isDone()) {
            return sent;
        }
        sent.await();
        return () -> {};
    }

    /** The key and the message's own headers are left out, since they may be what is too large. */
    private void sendPiece(ConsumerRecord<byte[], byte[]> message, String problem, byte[] value, int from, int to)
            throws InterruptedException {
        ProducerRecord<byte[], byte[]> piece = new ProducerRecord<>(topic, Arrays.copyOfRange(value, from, to));
        addHeader(piece, "tercet.piece", from + "-" + to + "/" + value.length);
        if (fits(producer.send(labelled(piece, message, problem)))) {
            return;
        } else if (to - from <= 1) {
            throw failure("its limit for a message is too small");
        }
        int middle = (from + to) >>> 1;
        sendPiece(message, problem, value, from, middle);
        sendPiece(message, problem, value, middle, to);
    }

    /** Waits for the send. Returns false if the letter was too large, and throws any other failure. */
    private boolean fits(Future<?> send) throws InterruptedException {
        try {
            send.get();
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RecordTooLargeException
                    || e.getCause() instanceof RecordBatchTooLargeException) {
                return false;
            }
            throw failure(e.getMessage());
        }
    }

    private TercetException failure(@Nullable String why) {
        return new TercetException(ErrorCode.NO_REPLY, "cannot write to the dead-letter topic " + topic + ": " + why);
    }

    private static ProducerRecord<byte[], byte[]> labelled(
            ProducerRecord<byte[], byte[]> letter, ConsumerRecord<byte[], byte[]> message, String problem) {
        addHeader(letter, "tercet.problem", problem);
        addHeader(letter, "tercet.source", message.topic() + "/" + message.partition() + "/" + message.offset());
        return letter;
    }

    private static void addHeader(ProducerRecord<byte[], byte[]> letter, String name, String text) {
        letter.headers().add(name, text.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void close() {
        producer.close(CLOSE_TIMEOUT);
    }
}
