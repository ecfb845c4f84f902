/**
 * Turns what people and programs write into subscribers. The command, the Kafka source and the HTTP API all use it, so
 * that one person has one number. Read {@code SubscriberReader} first.
 */
package dev.tercet.reading;
