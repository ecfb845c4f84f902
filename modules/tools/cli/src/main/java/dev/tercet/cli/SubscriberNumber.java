package dev.tercet.cli;

import dev.tercet.reading.NumberingPlan;
import dev.tercet.reading.Spelling;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a subscriber from the command line. Dropping a leading zero would ask about somebody else. */
final class SubscriberNumber implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        long number = new AsWritten().convert(text);
        long saved = text.matches("\\d+") ? number : NumberingPlan.saved(number);
        if (saved != number && text.matches("\\+\\d+")) {
            throw new TypeConversionException(text + " has a national prefix after its country code, or is an"
                    + " old form, and files and Kafka respell it: give +" + saved
                    + ", or leave out the + to mean exactly these digits");
        }
        return saved;
    }

    /** For an erasure, which takes these digits first, and leaves their other spelling to the node. */
    static final class AsWritten implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            String plain = Spelling.plain(text);
            // Without its +, a number in groups is usually a national one.
            String digits = plain.matches("\\(?\\+[0-9 ()-]+") ? plain.replaceAll("[ ()-]", "") : text;
            if (!digits.matches("\\+?[1-9][0-9]{0,14}")) {
                throw new TypeConversionException(
                        text
                                + " is not a subscriber: give up to 15 digits, beginning with the country code, as in +47 912 34 567");
            }
            return Long.valueOf(digits);
        }
    }
}
