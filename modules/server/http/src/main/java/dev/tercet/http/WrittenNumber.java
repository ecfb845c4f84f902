package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.api.Status;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.reading.NumberFile;
import dev.tercet.reading.NumberingPlan;
import dev.tercet.reading.PhoneNumbers;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SiteCountries;
import dev.tercet.reading.SubscriberReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber, read from text as people type or paste it. An id need not be a real telephone number, so the reading says
 * how sure it is, and leaves the decision to the caller.
 *
 * @param valid whether some country's numbering plan has the number
 * @param international whether the text surely begins with a country code
 * @param literal the digits as they stand, if they were unbroken and the reading differs. They may be an id in the graph.
 */
record WrittenNumber(
        long subscriber,
        boolean valid,
        boolean international,
        @Nullable Long literal) {
    /** Direction marks, soft hyphens and the like. */
    private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");

    /** It has no letters, because libphonenumber would read them as keypad digits, or drop them as an extension. */
    private static final Pattern WRITTEN = Pattern.compile(
            "(?iU)[\\s'\"‘“«<]*+(?:tel:)?[\\s(]*+(?<plus>[+＋])?" + "(?<number>[\\d\\s\\p{Pd}−()./]++)[\\s'\"’”»>,;]*+");

    /** How a spreadsheet writes a number. Its point is no separator. */
    private static final Pattern DECIMAL = Pattern.compile("\\d+\\.0+");

    private static final Pattern OPTIONAL_ZERO = Pattern.compile("(?U)\\(\\s*0\\s*\\)");

    private static final int QUOTED_LENGTH = 40;
    private static final int MAX_FILE_BYTES = 3 << 20;

    static List<Route> routes(RecentStatus status) {
        return List.of(
                Route.get(
                                "/v1/written-number",
                                exchange -> exchange.reply(read(Objects.requireNonNullElse(
                                        exchange.parameters().text("text"), ""))),
                                Role.ANALYST)
                        .taking("text"),
                Route.post("/v1/written-numbers", exchange -> readFile(exchange, status), Role.ANALYST)
                        .reading(MAX_FILE_BYTES));
    }

    private static void readFile(Exchange exchange, RecentStatus recent) throws IOException {
        InputStream file = new ByteArrayInputStream(exchange.file());
        Status status = recent.get()
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "this node does not know its site yet"));
        SiteCountries countries =
                SiteCountries.of(status.site(), Objects.requireNonNullElse(status.sites(), List.of()));
        exchange.reply(Map.of(
                "numbers", NumberFile.read(() -> "the file", file, null, SubscriberReader.international(countries))));
    }

    static WrittenNumber read(String text) {
        Matcher parts = WRITTEN.matcher(INVISIBLE.matcher(text).replaceAll(""));
        if (!parts.matches() || DECIMAL.matcher(parts.group("number").strip()).matches()) {
            throw Parameters.bad("give one number, with no letters, extension or decimals");
        }
        String written = parts.group("number").strip();
        boolean prefixed =
                parts.group("plus") != null || PhoneNumbers.digitsIn(written).startsWith("00");
        boolean unbroken = written.chars().allMatch(Character::isDigit);
        long all = digits(written);
        long withoutZero = digits(OPTIONAL_ZERO.matcher(written).replaceFirst(""));
        // The zero in brackets is dialled only at home, except in a few countries such as Italy.
        long dialled = PhoneNumbers.isValid(NumberingPlan.saved(all)) ? all : withoutZero;
        long subscriber = NumberingPlan.saved(dialled);
        boolean valid = PhoneNumbers.isValid(subscriber);
        return new WrittenNumber(
                subscriber,
                valid,
                prefixed || (unbroken && valid && subscriber == all),
                unbroken && subscriber != all ? all : null);
    }

    /** For many numbers at once, where nobody can be asked about each. Bare digits are an id, as they are in a path. */
    static long readWithoutDoubt(String text) {
        if (text.matches("[1-9][0-9]{0,14}")) {
            return Long.parseLong(text);
        }
        String quoted = "'" + text.substring(0, Math.min(text.length(), QUOTED_LENGTH)) + "'";
        WrittenNumber read;
        try {
            read = read(text);
        } catch (TercetException e) {
            throw Parameters.bad("in place of " + quoted + ", " + e.getMessage());
        }
        if (!read.international) {
            throw Parameters.bad(quoted + " may lack its country code; write it with a +");
        }
        try {
            return SubscriberReader.international(SiteCountries.NONE).read("+" + read.subscriber);
        } catch (Rejected e) {
            throw Parameters.bad(
                    quoted + " is no subscriber's number, and another id is given as an integer: " + e.reason());
        }
    }

    private static long digits(String written) {
        String digits = PhoneNumbers.digitsIn(written).replaceFirst("^00", "");
        if (!digits.matches("[1-9]\\d{0,17}") || Long.parseLong(digits) > Numbers.MAX) {
            throw Parameters.bad("give up to 15 digits, starting with the country code");
        }
        return Long.parseLong(digits);
    }
}
