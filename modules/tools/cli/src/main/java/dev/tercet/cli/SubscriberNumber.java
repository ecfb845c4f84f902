package dev.tercet.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a subscriber from the command line. Dropping a leading zero would ask about somebody else. */
final class SubscriberNumber implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        if (!text.matches("\\+?[1-9][0-9]{0,14}")) {
            throw new TypeConversionException(
                    text + " is not a subscriber: give up to 15 digits, beginning with the country code");
        }
        return Long.valueOf(text);
    }
}
