package dev.tercet.cli;

import dev.tercet.model.TercetException;
import dev.tercet.reading.Rejected;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Reads each message with the schema that it names, which it fetches once. */
final class RegistryDecoder implements MappedFields.Decoder {
    private interface Reader {
        @Nullable
        Object read(byte[] content) throws Rejected;
    }

    /** Short, because a schema that the registry lacks may be on its way there from another. */
    private static final Duration FAILURES_KEPT = Duration.ofSeconds(1);

    private final SchemaRegistry registry;
    private final LongSupplier nanos;
    private final Map<SchemaId, Reader> found = new ConcurrentHashMap<>();
    private final Map<SchemaId, Reader> failed = new HashMap<>();
    private long firstFailureNanos;

    RegistryDecoder(SchemaRegistry registry, LongSupplier nanos) {
        this.registry = registry;
        this.nanos = nanos;
    }

    @Override
    public @Nullable Object decode(ConsumerRecord<byte[], byte[]> message) throws Rejected {
        SchemaId.Framed framed = SchemaId.split(message);
        SchemaId id = framed.id();
        if (id == null) {
            throw new Rejected("the message does not begin with the id of a schema, and has none in a header");
        }
        Reader reader = found.get(id);
        return (reader == null ? fetch(id) : reader).read(framed.content());
    }

    /** One thread asks, and the others wait for what it learns. */
    private synchronized Reader fetch(SchemaId id) {
        if (nanos.getAsLong() - firstFailureNanos >= FAILURES_KEPT.toNanos()) {
            failed.clear();
        }
        Reader reader = found.getOrDefault(id, failed.get(id));
        if (reader != null) {
            return reader;
        }
        try {
            reader = readerOf(registry.find(id));
            found.put(id, reader);
            return reader;
        } catch (Rejected | TercetException e) {
            if (failed.isEmpty()) {
                firstFailureNanos = nanos.getAsLong();
            }
            return failed.computeIfAbsent(id, _ -> _ -> {
                throw e;
            });
        }
    }

    private static Reader readerOf(SchemaRegistry.Definition definition) {
        if (definition.type().equals("JSON")) {
            return MappedFields::json;
        } else if (!definition.type().equals("AVRO")) {
            return rejecting("the message's schema is " + definition.type() + ", and only AVRO and JSON can be read");
        }
        try {
            // The schema has already written the message, so its names and defaults need no checks.
            Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
            definition.texts().subList(0, definition.texts().size() - 1).forEach(parser::parse);
            return new AvroDecoder(parser.parse(definition.texts().getLast()))::decode;
        } catch (RuntimeException | StackOverflowError e) {
            return rejecting("the message's schema is not Avro, or refers to other schemas without listing them");
        }
    }

    private static Reader rejecting(String reason) {
        return _ -> {
            throw new Rejected(reason);
        };
    }
}
