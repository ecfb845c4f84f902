package dev.tercet.http;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** The values in a request's path and query. One that is not valid fails with BAD_REQUEST, and is named. */
final class Parameters {
    private static final long MAX_TIMEOUT_MS = 120_000;
    private static final int MAX_NAME_LENGTH = 128;

    private final Map<String, String> path;
    private final Fields query;

    Parameters(Map<String, String> path, Fields query) {
        this.path = path;
        this.query = query;
    }

    /** Null if absent. */
    @Nullable
    String text(String name) {
        if (path.containsKey(name)) {
            return path.get(name);
        }
        return query.getValue(name);
    }

    /** A parameter that was ignored would give a confident answer to another question than the one asked. */
    void requireOnly(Set<String> known) {
        for (Fields.Field field : query) {
            if (!known.contains(field.getName())) {
                throw bad("unknown parameter '" + field.getName() + "'; this path takes "
                        + (known.isEmpty() ? "none" : String.join(", ", known)));
            }
            if (field.getValues().size() > 1) {
                throw bad(field.getName() + " is given more than once");
            }
        }
    }

    boolean flag(String name) {
        String text = Objects.requireNonNullElse(text(name), "false");
        if (!text.equals("true") && !text.equals("false")) {
            throw bad(name + " must be true or false");
        }
        return text.equals("true");
    }

    boolean has(String name) {
        return text(name) != null;
    }

    /** A producer, site or token. These end up in logs. */
    String name(String name) {
        String text = required(name);
        if (text.isEmpty() || text.length() > MAX_NAME_LENGTH || text.chars().anyMatch(Character::isISOControl)) {
            throw bad(name + " must be 1 to " + MAX_NAME_LENGTH + " printable characters");
        }
        return text;
    }

    long integer(String name, long min, long max) {
        return parse(name, required(name), min, max);
    }

    int count(String name, int fallback, int max) {
        return has(name) ? (int) integer(name, 1, max) : fallback;
    }

    long subscriber(String name) {
        return parseSubscriber(name, required(name));
    }

    /** None if absent or empty. */
    List<Long> subscribers(String name) {
        String text = text(name);
        if (text == null || text.isEmpty()) {
            return List.of();
        }
        String[] numbers = text.split(",", -1);
        if (numbers.length > Answers.MAX_SUBSCRIBERS) {
            throw bad(name + " holds at most " + Answers.MAX_SUBSCRIBERS + " subscribers");
        }
        return Stream.of(numbers)
                .map(number -> parseSubscriber("each of " + name, number))
                .toList();
    }

    LocalDate day(String name) {
        try {
            return LocalDate.parse(required(name));
        } catch (DateTimeParseException e) {
            throw bad(name + " must be a day such as 2027-01-04");
        }
    }

    /** Ids are opaque to clients, so one of another shape is not found rather than malformed. */
    long alert(String name) {
        String text = required(name);
        if (!text.matches("[1-9]\\d{0,17}")) {
            throw new TercetException(ErrorCode.NOT_FOUND, "there is no such alert");
        }
        return Long.parseLong(text);
    }

    Moment moment() {
        String consistency = Objects.requireNonNullElse(text("consistency"), "default");
        if (!consistency.equals("default") && !consistency.equals("local")) {
            throw bad("consistency must be default or local");
        }
        return new Moment(
                consistency.equals("local"),
                millis("min_watermark", 0),
                has("at") ? millis("at", 0) : null,
                Math.min(millis("timeout_ms", Moment.DEFAULT_TIMEOUT_MS), MAX_TIMEOUT_MS));
    }

    static long parse(String name, String text, long min, long max) {
        try {
            long value = Long.parseLong(text);
            if (value >= min && value <= max && text.chars().allMatch(c -> c >= '0' && c <= '9')) {
                return value;
            }
        } catch (NumberFormatException e) {
            throw outOfRange(name, min, max);
        }
        throw outOfRange(name, min, max);
    }

    static TercetException bad(String why) {
        return new TercetException(ErrorCode.BAD_REQUEST, why);
    }

    private static TercetException outOfRange(String name, long min, long max) {
        return bad(name + " must be an integer from " + min + " to " + max);
    }

    private static long parseSubscriber(String name, String text) {
        if (text.startsWith("0")) {
            throw bad(name + " must begin with its country code, never with 0");
        }
        return parse(name, text, 1, Numbers.MAX);
    }

    long millis(String name, long fallback) {
        // The bound leaves room to add to a stamp without overflow.
        return has(name) ? integer(name, 0, Long.MAX_VALUE / 2) : fallback;
    }

    private String required(String name) {
        String text = text(name);
        if (text == null) {
            throw bad(name + " is missing");
        }
        return text;
    }
}
