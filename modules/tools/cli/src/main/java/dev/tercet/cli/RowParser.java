package dev.tercet.cli;

import dev.tercet.api.BadRecord;
import dev.tercet.api.CsvRecords;
import dev.tercet.api.RecordSink;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a row's two fields into a record. {@link CsvRecords} has the last word, as it does for HTTP and Kafka. */
final class RowParser {
    /** Anything else in a field, such as a comma or a line end, would be syntax to {@link CsvRecords}. */
    private static final Pattern DIGITS = Pattern.compile("\\+?[0-9]+");

    private final @Nullable PhoneNumbers region;
    private final SiteCountries countries;
    private final RecordSink sink;

    /**
     * @param region null if the numbers are taken to be international
     * @param countries without a region, a field that may be one of their national numbers is rejected
     */
    RowParser(@Nullable PhoneNumbers region, SiteCountries countries, RecordSink sink) {
        this.countries = countries;
        this.region = region;
        this.sink = sink;
    }

    void addFields(String caller, String callee) throws Rejected {
        addStrictly(digits(caller.strip()) + "," + digits(callee.strip()));
    }

    /** The same, for a format whose fields have types. */
    void addValues(@Nullable Object caller, @Nullable Object callee) throws Rejected {
        addFields(text(caller), text(callee));
    }

    /** A line of a file without a header. It may also be empty, or a comment. */
    void addLine(String line) throws Rejected {
        String[] fields = line.split("[,\t]", -1);
        if (region != null && fields.length == 2 && !line.stripLeading().startsWith("#")) {
            addFields(fields[0], fields[1]);
        } else {
            addStrictly(line);
        }
    }

    /** A floating-point number may have been rounded to somebody else's. */
    private static String text(@Nullable Object value) throws Rejected {
        return switch (value) {
            case null -> "";
            case CharSequence _, Long _, Integer _ -> value.toString();
            default -> throw new Rejected("a number must be stored as a string or an integer");
        };
    }

    private String digits(String field) throws Rejected {
        if (field.isEmpty()) {
            throw new Rejected("a number is missing");
        } else if (region != null) {
            return region.normalise(field);
        } else if (!DIGITS.matcher(field).matches()) {
            throw new Rejected("without --region, a number has only digits and a leading +");
        } else if (field.startsWith("+")) {
            return field.substring(1);
        }
        countries.requireNotNational(field);
        return field;
    }

    private void addStrictly(String line) throws Rejected {
        try {
            CsvRecords.read(line.getBytes(StandardCharsets.UTF_8), sink);
        } catch (BadRecord e) {
            throw new Rejected(e.reason());
        }
    }
}
