/**
 * Before the path begins: reads a topic and sends its records to a cluster through the client. Read {@code KafkaSource}
 * first.
 */
package dev.tercet.kafka;
