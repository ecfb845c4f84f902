package dev.tercet.kafka;

import java.util.List;
import java.util.zip.CRC32C;

/**
 * What some messages of one partition were. Offsets do not tell that: a broker that loses the end of its log gives them
 * out again, and a mirror has its own. The contents of neighbouring slices add up, so that one can stand for many.
 *
 * @param reading a checksum of the records that were read from them, which other options or schemas change
 */
record Content(long messages, long checksum, long reading) {
    static final Content NONE = new Content(0, 0, 0);

    private static final long CHECKSUM_MASK = (1L << 46) - 1;
    private static final long READING_MASK = (1L << 36) - 1;

    static Content of(List<Message> messages) {
        long sum = 0;
        long reading = 0;
        CRC32C value = new CRC32C();
        for (Message message : messages) {
            var original = message.original();
            value.reset();
            if (original.value() != null) {
                value.update(original.value());
            }
            sum += mix(mix(mix(original.offset()) + original.timestamp()) + value.getValue());
            reading += readingOf(message);
        }
        return new Content(messages.size(), sum & CHECKSUM_MASK, reading & READING_MASK);
    }

    private static long readingOf(Message message) {
        long reading = mix(message.original().offset() + 1);
        if (message instanceof Message.Good(var _, var records, long calledAt)) {
            for (int i = 0; i < records.size(); i++) {
                reading = mix(mix(reading + calledAt + records.first(i)) + records.second(i));
            }
        }
        return reading;
    }

    boolean hasMessagesOf(Content other) {
        return messages == other.messages && checksum == other.checksum;
    }

    /** For messages whose first reading is no longer known. No later one will be taken for it. */
    Content withoutReading() {
        return new Content(messages, checksum, 0);
    }

    Content plus(Content other) {
        return new Content(
                messages + other.messages,
                (checksum + other.checksum) & CHECKSUM_MASK,
                (reading + other.reading) & READING_MASK);
    }

    String encode() {
        return messages + ":" + Long.toString(checksum, Character.MAX_RADIX) + ":"
                + Long.toString(reading, Character.MAX_RADIX);
    }

    static Content decode(String text) {
        String[] fields = text.split(":", -1);
        return new Content(
                Long.parseLong(fields[0]),
                Long.parseLong(fields[1], Character.MAX_RADIX),
                Long.parseLong(fields[2], Character.MAX_RADIX));
    }

    /** The finalizer of SplitMix64. Committed checksums depend on it, so it is spelt out here. */
    private static long mix(long bits) {
        long once = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        long twice = (once ^ (once >>> 27)) * 0x94d049bb133111ebL;
        return twice ^ (twice >>> 31);
    }
}
