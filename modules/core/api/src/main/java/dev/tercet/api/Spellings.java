package dev.tercet.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The ways in which people write some telephone numbers in free text: with or without the country code, after 0, 00 or
 * 011, and with their digits grouped by any punctuation. A spelling begins and ends where a group of digits does. The
 * end of a number that is written with another country code is no spelling.
 */
public final class Spellings {
    private static final List<String> EXIT_CODES = List.of("", "00", "011", "0011");
    private static final int LONGEST_NUMBER = 15;
    private static final int LONGEST_SPELLING = LONGEST_NUMBER + 5;

    /** Anything shorter is too often something else. */
    private static final int SHORTEST_NATIONAL_NUMBER = 7;

    /** No country code is the beginning of another, and those that do not have one or two digits have three. */
    private static final Pattern COUNTRY_CODE =
            Pattern.compile("[17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|\\d{3}");

    private static final Pattern GROUP = Pattern.compile("\\p{Nd}+");
    private static final Pattern SEPARATOR = Pattern.compile("\\P{L}{1,5}");
    private static final Pattern GAP = Pattern.compile("\\P{Nd}+");

    /** Words that may stand directly before a telephone number. Others, such as UTC, give a plus sign another meaning. */
    private static final String AFTER_LABEL = "(?<=(?i:tel|tlf|fon|phone|mob|mobil|mobile|cell|fax|sms))";

    /**
     * The beginning of an international number, up to the end of the text. A plus sign does not follow a letter or a
     * digit. An exit code starts a word, or follows the punctuation after one, and does not follow other digits. Either
     * may follow a label. A comma, a new line, or a dash or slash between spaces would have ended it.
     */
    private static final Pattern BEGUN = Pattern.compile("(?:(?:(?<![\\p{L}\\p{Nd}])|" + AFTER_LABEL + ")\\+"
            + "|(?:(?<![^\\s\\h(\\[\"'])(?<!\\p{Nd}\\h)|(?<=\\p{L}[:.=,])|" + AFTER_LABEL + ")(?:0011|00|011)[ ]?)"
            + "((?:\\p{Nd}(?!\\h[\\p{Pd}/]\\h)[\\h\\p{Pd}()./]{0,3}){0,14})\\z");

    private static final int LONGEST_BEGINNING = 64;

    /** Some consecutive groups of a text, and their digits. */
    private record Run(int from, int to, String digits) {}

    private final Set<String> international = new HashSet<>();
    private final Set<String> all = new HashSet<>();

    public Spellings(Collection<Long> numbers) {
        for (long number : numbers) {
            String whole = Long.toString(number);
            EXIT_CODES.forEach(exit -> international.add(exit + whole));
            String country = countryOf(whole);
            String national = whole.substring(country.length());
            if (national.length() >= SHORTEST_NATIONAL_NUMBER) {
                all.add(national);
                all.add("0" + national);
                EXIT_CODES.forEach(exit -> international.add(exit + country + "0" + national));
            }
        }
        all.addAll(international);
    }

    /** False only if {@link #redact} leaves the text alone. The text's {@linkplain #skeletonOf skeleton} will do. */
    public boolean mayOccurIn(String text) {
        return runsIn(text).anyMatch(run -> all.contains(run.digits));
    }

    public String redact(String text) {
        StringBuilder redacted = new StringBuilder();
        int copied = 0;
        for (Run run : runsIn(text).filter(run -> isSpelling(run, text)).toList()) {
            if (run.to > copied) {
                // One that overlaps the last spelling becomes part of it.
                if (run.from >= copied) {
                    redacted.append(text, copied, text.startsWith("+", run.from - 1) ? run.from - 1 : run.from)
                            .append("[erased]");
                }
                copied = run.to;
            }
        }
        return redacted.append(text, copied, text.length()).toString();
    }

    /**
     * Every number that the text may spell, some more than once.
     *
     * @param neighbours numbers that stand beside the text. Where a country code is left out, theirs are tried.
     */
    public static LongStream numbersIn(String text, Collection<Long> neighbours) {
        List<String> countries = neighbours.stream()
                .map(number -> countryOf(number.toString()))
                .distinct()
                .toList();
        return runsIn(text)
                .flatMap(run -> Stream.concat(asInternational(run.digits), asNational(run.digits, countries)))
                .filter(digits -> !digits.isEmpty() && digits.length() <= LONGEST_NUMBER)
                .mapToLong(Long::parseLong);
    }

    /** A shorter text that spells the same numbers, and has none of the words. */
    public static String skeletonOf(String text) {
        return GAP.matcher(text)
                .replaceAll(gap -> SEPARATOR.matcher(gap.group()).matches() ? " " : "x");
    }

    private boolean isSpelling(Run run, String text) {
        if (!all.contains(run.digits)) {
            return false;
        }
        Matcher begun = BEGUN.matcher(text)
                .region(Math.max(0, run.from - LONGEST_BEGINNING), run.from)
                .useTransparentBounds(true);
        if (!begun.find()) {
            return true;
        }
        String before = plain(GAP.matcher(begun.group(1)).replaceAll(""));
        if (before.isEmpty()) {
            return international.contains(run.digits) || !begun.group().equals("+");
        }
        boolean isAnotherCountry = COUNTRY_CODE.matcher(before).matches() && !run.digits.startsWith(before);
        if (international.contains(run.digits) && !isAnotherCountry) {
            return true;
        }
        return before.startsWith("0") || before.length() + run.digits.length() > LONGEST_NUMBER;
    }

    private static Stream<String> asInternational(String digits) {
        return EXIT_CODES.stream()
                .filter(digits::startsWith)
                .map(exit -> digits.substring(exit.length()))
                .flatMap(rest -> {
                    int cut = countryOf(rest).length();
                    return rest.startsWith("0", cut)
                            ? Stream.of(rest, rest.substring(0, cut) + rest.substring(cut + 1))
                            : Stream.of(rest);
                });
    }

    private static Stream<String> asNational(String digits, List<String> countries) {
        return Stream.of(digits, digits.startsWith("0") ? digits.substring(1) : "")
                .filter(national -> national.length() >= SHORTEST_NATIONAL_NUMBER && national.length() < LONGEST_NUMBER)
                .flatMap(national -> countries.stream().map(country -> country + national));
    }

    private static String countryOf(String digits) {
        Matcher code = COUNTRY_CODE.matcher(digits);
        return code.lookingAt() ? code.group() : digits;
    }

    /** In the order of their beginnings, and then of their ends. Each group can begin twenty, so they are not kept. */
    private static Stream<Run> runsIn(String text) {
        List<Run> groups = GROUP.matcher(text)
                .results()
                .map(group -> new Run(group.start(), group.end(), plain(group.group())))
                .toList();
        Matcher separator = SEPARATOR.matcher(text);
        boolean[] isJoined = new boolean[groups.size() + 1];
        for (int next = 1; next < groups.size(); next++) {
            isJoined[next] = separator
                    .region(groups.get(next - 1).to, groups.get(next).from)
                    .matches();
        }
        return IntStream.range(0, groups.size()).boxed().flatMap(first -> runsFrom(first, groups, isJoined).stream());
    }

    private static List<Run> runsFrom(int first, List<Run> groups, boolean[] isJoined) {
        List<Run> runs = new ArrayList<>();
        Run run = groups.get(first);
        for (int next = first + 1; run.digits.length() <= LONGEST_SPELLING; next++) {
            runs.add(run);
            if (!isJoined[next]) {
                break;
            }
            run = new Run(run.from, groups.get(next).to, run.digits + groups.get(next).digits);
        }
        return runs;
    }

    /** Digits of any script, as 0 to 9. */
    private static String plain(String digits) {
        StringBuilder plain = new StringBuilder();
        digits.codePoints().forEach(digit -> plain.append(Character.digit(digit, 10)));
        return plain.toString();
    }
}
