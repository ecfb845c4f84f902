/**
 * The Kafka source. It reads a topic and sends its records to a cluster through the client. Read {@code KafkaSource}
 * first.
 */
package dev.tercet.kafka;
