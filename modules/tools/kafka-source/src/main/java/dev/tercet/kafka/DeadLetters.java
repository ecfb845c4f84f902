package dev.tercet.kafka;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Keeps malformed messages whole, with headers that say where each came from and what is wrong with it. */
final class DeadLetters implements AutoCloseable {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final Producer<byte[], byte[]> producer;
    private final String topic;

    DeadLetters(Producer<byte[], byte[]> producer, String topic) {
        this.producer = producer;
        this.topic = topic;
    }

    static DeadLetters connect(Map<String, String> kafka, String topic) {
        Map<String, Object> settings = new HashMap<>(kafka);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        return new DeadLetters(
                new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()), topic);
    }

    Future<?> send(ConsumerRecord<byte[], byte[]> message, String problem) {
        ProducerRecord<byte[], byte[]> letter = new ProducerRecord<>(topic, message.key(), message.value());
        Headers headers = letter.headers();
        message.headers().forEach(headers::add);
        headers.add("tercet.problem", problem.getBytes(StandardCharsets.UTF_8));
        headers.add(
                "tercet.source",
                (message.topic() + "/" + message.partition() + "/" + message.offset())
                        .getBytes(StandardCharsets.UTF_8));
        return producer.send(letter);
    }

    @Override
    public void close() {
        producer.close(CLOSE_TIMEOUT);
    }
}
