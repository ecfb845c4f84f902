package dev.tercet.cli;

import dev.tercet.reading.Rejected;
import java.io.IOException;
import java.util.stream.Stream;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.SystemLimitException;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Reads one Avro object that was written with a known schema. */
final class AvroDecoder {
    /** Kafka's default limit for a whole message. */
    private static final int MAX_LENGTH = 1 << 20;

    static {
        // A few bytes of garbage can claim a length of 2 GB, which Avro would allocate. It has no other way to set
        // these.
        Stream.of(
                        SystemLimitException.MAX_BYTES_LENGTH_PROPERTY,
                        SystemLimitException.MAX_STRING_LENGTH_PROPERTY,
                        SystemLimitException.MAX_COLLECTION_LENGTH_PROPERTY)
                .forEach(limit -> System.getProperties().putIfAbsent(limit, Integer.toString(MAX_LENGTH)));
    }

    private final GenericDatumReader<Object> reader;

    AvroDecoder(Schema writtenWith) {
        // A database's NUMERIC column arrives as a decimal.
        GenericData model = new GenericData();
        model.addLogicalTypeConversion(new Conversions.DecimalConversion());
        // As plain numbers, these would pass for times in UTC.
        model.addLogicalTypeConversion(new TimeConversions.LocalTimestampMillisConversion());
        model.addLogicalTypeConversion(new TimeConversions.LocalTimestampMicrosConversion());
        model.addLogicalTypeConversion(new TimeConversions.LocalTimestampNanosConversion());
        model.addLogicalTypeConversion(new TimeConversions.DateConversion());
        reader = new GenericDatumReader<>(writtenWith, writtenWith, model);
    }

    /** Avro has no tags, so bytes that are left over are often the only sign that another schema wrote the message. */
    Object decode(byte[] value) throws Rejected {
        BinaryDecoder bytes = DecoderFactory.get().binaryDecoder(value, null);
        try {
            Object message = reader.read(null, bytes);
            if (bytes.isEnd()) {
                return message;
            }
        } catch (IOException | RuntimeException | StackOverflowError malformed) {
            // Reported below.
        }
        throw new Rejected("the message does not fit its Avro schema");
    }
}
