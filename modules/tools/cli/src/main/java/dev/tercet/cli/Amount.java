package dev.tercet.cli;

import java.math.BigDecimal;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a count such as 5000, 250k, 1.5M or 20G. */
final class Amount implements ITypeConverter<Long> {
    /** Also reads "max", as 0. */
    static final class Rate implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return text.equals("max") ? 0 : new Amount().convert(text);
        }
    }

    @Override
    public Long convert(String text) {
        if (!text.matches("\\d{1,15}|\\d{1,6}(\\.\\d{1,3})?[kMG]")) {
            throw new TypeConversionException("'" + text + "' is not a count like 5000, 250k, 1.5M or 20G");
        }
        int thousands = "kMG".indexOf(text.charAt(text.length() - 1)) + 1;
        return new BigDecimal(text.replaceAll("[kMG]", ""))
                .movePointRight(3 * thousands)
                .longValueExact();
    }
}
