package dev.tercet.cli;

import com.carrotsearch.hppc.ObjectIntHashMap;
import dev.tercet.api.RecordSink;
import dev.tercet.model.Numbers;
import dev.tercet.reading.Ids;
import dev.tercet.reading.NumberingPlan;
import dev.tercet.reading.PhoneNumbers;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.Spelling;
import dev.tercet.reading.SubscriberReader;
import java.math.BigInteger;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The ids of a graph that is only counted: integers of 64 bits, with or without a sign, or else names. The first row
 * settles which, so that a stray word or a rounded number is refused, and does not become a vertex.
 */
final class GraphIds implements Ids {
    private static final String AS_WRITTEN = "; --any-id takes each id as it is written";
    private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
    private static final Pattern NAME =
            Pattern.compile("(?s)(?![+-]?[0-9]([.,][0-9]+[eE][+-]?|[eE][+-])[0-9]+$).*\\p{L}.*");
    private static final Pattern MISSING = Pattern.compile("NA|N/A|n/a|NaN|nan|NULL|null|None|<NA>|\\\\N");

    /** Data sets write -1, -2 or -999 for nobody. A hash is almost never so near to 0. */
    private static final long LEAST_PLACEHOLDER = -9_999;

    /** A shorter id with a plus sign is no telephone number with a prefix too many. */
    private static final long LEAST_WITH_TRUNK = 1_000_000_000;

    /** A hash in hexadecimal may happen to look like a number. */
    private static final Pattern HASH = Pattern.compile("[0-9a-fA-F]{8,}");

    /** Such as a no-break space or a mark of direction, which nobody sees around a name. */
    private static final Pattern PADDING = Pattern.compile("^[\\p{Z}\\p{Cf}]+|[\\p{Z}\\p{Cf}]++$");

    private static final Pattern LIST = Pattern.compile("[\\s,;|]");
    private static final int SAMPLE_ROWS = 1_000;

    /** Different names could become the same through it. */
    private static final char UNDECODABLE = '\uFFFD';

    private final ObjectIntHashMap<String> indexes = new ObjectIntHashMap<>();
    private final List<String> names = new ArrayList<>();
    private final HeadersAmongNames headers = new HeadersAmongNames(names);
    /** By the number of digits in an id, how long such ids have been with their leading zeros, or 0. */
    private final int[] widths = new int[Long.toUnsignedString(-1).length() + 1];

    private final boolean asWritten;
    private boolean hasNames;
    private boolean hasTelephoneNumbers;
    private boolean hasIntegers;
    private boolean hasNegative;
    private boolean hasUnsigned;
    private int namedRows;
    private int firstLists;
    private int secondLists;
    private int secondsInBrackets;

    /** @param asWritten every id is a name, whatever it looks like */
    GraphIds(boolean asWritten) {
        this.asWritten = asWritten;
        this.hasNames = asWritten;
    }

    @Override
    public void readPair(String first, String second, RecordSink sink) throws Rejected {
        if (!hasIntegers && !hasNames) {
            hasNames = isName(first) && isName(second);
            if (!hasNames && isOtherText(first) && isOtherText(second)) {
                throw new Rejected("the ids are neither integers nor names" + AS_WRITTEN);
            }
        }
        if (hasNames && namedRows < SAMPLE_ROWS) {
            namedRows++;
            secondsInBrackets += second.startsWith("[") && !first.startsWith("[") ? 1 : 0;
            firstLists += LIST.matcher(first).find() ? 1 : 0;
            secondLists += LIST.matcher(second).find() ? 1 : 0;
        }
        long one = read(first);
        long other = read(second);
        if (hasNames) {
            headers.add((int) one, (int) other, namedRows == 1);
        }
        sink.add(one, other);
    }

    /** The two words of a row that was taken for an edge, and is probably a header. */
    Optional<String> laterHeader() {
        return headers.found();
    }

    /** Whether many names of the second column have several parts or brackets, unlike those of the first. */
    boolean mayHaveListsOfNeighbours() {
        return (firstLists == 0 && secondLists > Math.max(1, namedRows / 4)) || secondsInBrackets > namedRows / 2;
    }

    @Override
    public long read(@Nullable Object field) throws Rejected {
        String text = SubscriberReader.text(field);
        if (text.isEmpty()) {
            throw new Rejected("an id is missing");
        } else if (hasNames) {
            return named(text);
        }
        long id = SubscriberReader.digits(text);
        if (id < 0) {
            text = Spelling.plain(withoutAddress(text));
            id = SubscriberReader.digits(text);
        }
        if (id < 0 || id >= SubscriberReader.TOO_MANY_DIGITS) {
            if (INTEGER.matcher(text).matches()) {
                id = wide(new BigInteger(text));
            } else if (text.startsWith("+")) {
                id = NumberingPlan.subscriber(SubscriberReader.digits(PhoneNumbers.ungrouped(text)));
            } else {
                throw SubscriberReader.notDigits(
                        text,
                        "expected an integer as an id"
                                + (Heading.isNumber(text) ? "; --region reads telephone numbers" : ""));
            }
        }
        if (text.startsWith("+") && id >= LEAST_WITH_TRUNK && id <= Numbers.MAX) {
            hasTelephoneNumbers = true;
            id = NumberingPlan.subscriber(id);
        }
        requireOneSpelling(text);
        hasIntegers = true;
        return id;
    }

    @Override
    public boolean areAsWritten() {
        return asWritten;
    }

    /**
     * Once an id has had a plus sign, the ids are telephone numbers, and those without one are spelt in the same way.
     * Empty if the ids stand as they were read.
     */
    Optional<LongUnaryOperator> spelling() {
        return hasTelephoneNumbers
                ? Optional.of(id -> id >= LEAST_WITH_TRUNK && id <= Numbers.MAX ? NumberingPlan.saved(id) : id)
                : Optional.empty();
    }

    /** If ids are padded in different ways, then 01 and 1 may be one vertex or two. */
    private void requireOneSpelling(String text) throws Rejected {
        if (!Character.isDigit(text.charAt(0))) {
            return;
        }
        int digits = text.length();
        while (digits > 1 && text.charAt(text.length() - digits) == '0') {
            digits--;
        }
        if (widths[digits] != 0 && widths[digits] != text.length()) {
            throw new Rejected(
                    "this id has other leading zeros than an earlier one, so they may or may not matter" + AS_WRITTEN);
        }
        widths[digits] = text.length();
    }

    /** The id as the file has it: a number or a string. */
    Object written(long id) {
        if (hasNames) {
            return names.get((int) id);
        }
        return hasUnsigned ? new BigInteger(Long.toUnsignedString(id)) : (Object) id;
    }

    private long wide(BigInteger id) throws Rejected {
        boolean isNegative = id.signum() < 0;
        boolean isUnsigned = !isNegative && id.bitLength() == Long.SIZE;
        if (id.bitLength() >= Long.SIZE && !isUnsigned || isNegative && hasUnsigned || isUnsigned && hasNegative) {
            throw new Rejected("the ids do not fit in 64 bits" + AS_WRITTEN);
        } else if (isNegative && id.longValue() >= LEAST_PLACEHOLDER) {
            throw new Rejected("a small negative id often stands for nobody");
        }
        hasNegative |= isNegative;
        hasUnsigned |= isUnsigned;
        return id.longValue();
    }

    /** Without a plus sign, the digits may mean somebody else at each host, so the whole address is a name. */
    private static String withoutAddress(String text) {
        String number = Spelling.withoutAddress(text);
        return number.startsWith("+") ? number : text;
    }

    private static boolean isName(String text) {
        return NAME.matcher(withoutAddress(text)).matches() && !isGap(text);
    }

    /** Such as {@code (0, 1)}, but no number however it is written. */
    private static boolean isOtherText(String text) {
        String plain = Spelling.plain(text);
        return !plain.isEmpty() && !isGap(text) && !Heading.isNumber(plain.replaceAll("[,'](?=[0-9])", ""));
    }

    private static boolean isGap(String text) {
        return MISSING.matcher(text).matches() || Spelling.isError(text);
    }

    private long named(String name) throws Rejected {
        int index = indexes.getOrDefault(name, names.size());
        if (index < names.size()) {
            return index;
        } else if (name.indexOf(UNDECODABLE) >= 0) {
            throw new Rejected("the id is not UTF-8");
        } else if (!asWritten && name.chars().anyMatch(c -> Character.isISOControl(c) && !Character.isWhitespace(c))) {
            throw new Rejected("the id has a control character, such as NUL padding or a terminal's colour code");
        } else if (!asWritten && !isName(name) && !HASH.matcher(name).matches()) {
            throw new Rejected("the file's first ids are names, but this is a number or a gap");
        }
        // An accent may be part of its letter, or follow it.
        String composed =
                Normalizer.normalize(asWritten ? name : PADDING.matcher(name).replaceAll(""), Normalizer.Form.NFC);
        if (composed.equals(name)) {
            names.add(name);
        } else {
            index = (int) named(composed);
        }
        indexes.put(name, index);
        return index;
    }
}
