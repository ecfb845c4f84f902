package dev.tercet.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a subscriber from the command line. Dropping a leading zero would ask about somebody else. */
final class SubscriberNumber implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        long number = new AsWritten().convert(text);
        long saved = text.startsWith("+") ? PhoneNumbers.validReading(number).orElse(number) : number;
        if (saved != number) {
            throw new TypeConversionException(text + " has a national prefix after its country code, which files and"
                    + " Kafka drop: give +" + saved + ", or leave out the + to mean exactly these digits");
        }
        return number;
    }

    /** For an erasure, which takes these digits first, and then looks for the number's other spelling. */
    static final class AsWritten implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (!text.matches("\\+?[1-9][0-9]{0,14}")) {
                throw new TypeConversionException(
                        text + " is not a subscriber: give up to 15 digits, beginning with the country code");
            }
            return Long.valueOf(text);
        }
    }
}
