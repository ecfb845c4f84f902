package dev.tercet.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The ways in which people write some telephone numbers in free text: with or without the country code, after 0, 00 or
 * 011, and with their digits grouped by any punctuation. A spelling begins and ends where a group of digits does.
 */
public final class Spellings {
    private static final List<String> EXIT_CODES = List.of("", "00", "011", "0011");
    private static final int LONGEST_COUNTRY_CODE = 3;
    private static final int LONGEST_NUMBER = 15;
    private static final int LONGEST_SPELLING = LONGEST_NUMBER + 5;

    /** Anything shorter is too often something else. */
    private static final int SHORTEST_NATIONAL_NUMBER = 7;

    private static final Pattern GROUP = Pattern.compile("\\p{Nd}+");
    private static final Pattern SEPARATOR = Pattern.compile("\\P{L}{1,5}");

    /** Some consecutive groups of a text, and their digits. */
    private record Run(int from, int to, String digits) {}

    private final Set<String> all = new HashSet<>();

    public Spellings(Collection<Long> numbers) {
        for (long number : numbers) {
            String whole = Long.toString(number);
            EXIT_CODES.forEach(exit -> all.add(exit + whole));
            for (int cut = 1; cut <= LONGEST_COUNTRY_CODE && whole.length() - cut >= SHORTEST_NATIONAL_NUMBER; cut++) {
                String country = whole.substring(0, cut);
                String national = whole.substring(cut);
                all.add(national);
                all.add("0" + national);
                EXIT_CODES.forEach(exit -> all.add(exit + country + "0" + national));
            }
        }
    }

    public boolean occurIn(String text) {
        return runsIn(text).stream().anyMatch(run -> all.contains(run.digits));
    }

    public String redact(String text) {
        StringBuilder redacted = new StringBuilder();
        int copied = 0;
        for (Run run : runsIn(text)) {
            if (run.to > copied && all.contains(run.digits)) {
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
                .map(Object::toString)
                .flatMap(number -> cutsOf(number).mapToObj(cut -> number.substring(0, cut)))
                .distinct()
                .toList();
        return runsIn(text).stream()
                .flatMap(run -> Stream.concat(
                        asInternational(run.digits),
                        countries.stream()
                                .flatMap(country ->
                                        Stream.of(country + run.digits, country + run.digits.replaceFirst("^0", "")))))
                .filter(digits -> !digits.isEmpty() && digits.length() <= LONGEST_NUMBER)
                .mapToLong(Long::parseLong);
    }

    /** A shorter text that spells the same numbers, and has none of the words. */
    public static String skeletonOf(String text) {
        return Pattern.compile("\\P{Nd}+")
                .matcher(text)
                .replaceAll(gap -> SEPARATOR.matcher(gap.group()).matches() ? " " : "x");
    }

    private static Stream<String> asInternational(String digits) {
        return EXIT_CODES.stream()
                .filter(digits::startsWith)
                .map(exit -> digits.substring(exit.length()))
                .flatMap(rest -> Stream.concat(
                        Stream.of(rest),
                        cutsOf(rest)
                                .filter(cut -> rest.charAt(cut) == '0')
                                .mapToObj(cut -> rest.substring(0, cut) + rest.substring(cut + 1))));
    }

    private static IntStream cutsOf(String digits) {
        return IntStream.rangeClosed(1, Math.min(LONGEST_COUNTRY_CODE, digits.length() - 1));
    }

    /** In the order of their beginnings, and then of their ends. */
    private static List<Run> runsIn(String text) {
        List<Run> groups = GROUP.matcher(text)
                .results()
                .map(group -> new Run(group.start(), group.end(), plain(group.group())))
                .toList();
        List<Run> runs = new ArrayList<>();
        for (int first = 0; first < groups.size(); first++) {
            Run run = groups.get(first);
            for (int next = first + 1; run.digits.length() <= LONGEST_SPELLING; next++) {
                runs.add(run);
                if (next == groups.size()
                        || !SEPARATOR
                                .matcher(text)
                                .region(run.to, groups.get(next).from)
                                .matches()) {
                    break;
                }
                run = new Run(run.from, groups.get(next).to, run.digits + groups.get(next).digits);
            }
        }
        return runs;
    }

    /** Digits of any script, as 0 to 9. */
    private static String plain(String digits) {
        return digits.codePoints()
                .mapToObj(digit -> Integer.toString(Character.digit(digit, 10)))
                .collect(Collectors.joining());
    }
}
