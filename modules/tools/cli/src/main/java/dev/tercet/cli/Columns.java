package dev.tercet.cli;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where in a row the two ends of its edge are, counted from 0. */
record Columns(int first, int second) {
    static final Columns LEADING = new Columns(0, 1);

    /** It names no positions, since wrong ones would give a wrong count. */
    static final String BY_POSITION = "give --no-header, and the positions of the two ends, from 1, as --columns";

    private static final List<String> USUAL_NAMES = List.of(
            "caller callee",
            "calling called",
            "caller called",
            "caller receiver",
            "from to",
            "source target",
            "source destination",
            "src dst",
            "src dest",
            "sender receiver",
            "sender recipient",
            "a b",
            "u v",
            "i j",
            "1 2");
    private static final Set<String> USUAL_WORDS =
            USUAL_NAMES.stream().flatMap(pair -> Stream.of(pair.split(" "))).collect(Collectors.toSet());
    private static final Pattern FILLER = Pattern.compile("[^a-z0-9]|node|vertex|user|party|number|msisdn|id");
    private static final Pattern ATTRIBUTE = Pattern.compile(
            "(?i)|t|ts|w|.*(time|timestamp|date|weight)|duration|seconds|rating|sign|label|type|value|count");

    private static final Pattern THING = Pattern.compile(
            "(?i).*(item|movie|film|product|business|book|paper|article|artist|song|track|page|tag|group|community).*");

    /** Names may differ in case, unless that leaves a choice. */
    static Optional<Integer> placeOf(String name, List<String> header) {
        return only(header, name::equals).or(() -> only(header, name::equalsIgnoreCase));
    }

    /** The end of a message that says what the header has instead. */
    static String listing(List<String> header) {
        return "; it has " + header.toString().replaceAll("[\\p{Cc}\\p{Cf}]", "?");
    }

    static Optional<Columns> named(List<String> names, List<String> header) {
        List<Integer> found = names.stream()
                .flatMap(name -> placeOf(name, header).stream())
                .distinct()
                .toList();
        return found.size() == 2 ? Optional.of(new Columns(found.getFirst(), found.getLast())) : Optional.empty();
    }

    /** The one pair of names that is usual for the two ends, such as {@code source} and {@code target}. */
    static Optional<Columns> usual(List<String> header, Layout layout) {
        List<String> bare = header.stream().map(Columns::bare).toList();
        boolean hasOtherPair =
                header.stream().filter(name -> !isAttribute(name)).count() >= 4;
        List<Columns> pairs = USUAL_NAMES.stream()
                // Among other columns, from and to may be times, and a wrong guess in an ingest cannot be undone.
                .filter(pair -> layout.isEdgeList() || header.size() == 2 || pair.startsWith("call"))
                .filter(pair -> !(hasOtherPair && pair.equals("from to")))
                // Unnamed columns are numbered from 0.
                .filter(pair -> !(bare.contains("0") && pair.equals("1 2")))
                .flatMap(pair -> named(Arrays.asList(pair.split(" ")), bare).stream())
                .toList();
        return pairs.size() == 1 ? Optional.of(pairs.getFirst()) : Optional.empty();
    }

    /** The two columns that are left beside times, weights and the like, unless they number different kinds of thing. */
    static Optional<Columns> besideAttributes(List<String> header) {
        int[] rest = IntStream.range(0, header.size())
                .filter(i -> !isAttribute(header.get(i)))
                .toArray();
        return rest.length == 2 && isThing(header.get(rest[0])) == isThing(header.get(rest[1]))
                ? Optional.of(new Columns(rest[0], rest[1]))
                : Optional.empty();
    }

    /** Fails unless the layout or the header leaves no doubt. */
    static Columns of(InputFile file, Layout layout, List<String> header) {
        String has = listing(header);
        if (layout.columns().isEmpty()) {
            return usual(header, layout)
                    .or(() -> layout.isEdgeList() ? besideAttributes(header) : Optional.empty())
                    .orElseThrow(() -> file.badRequest("does not say which two columns hold an edge's ends" + has
                            + ". Name them with --columns, or give --no-header if that is no header"));
        }
        return named(layout.columns(), header).orElseThrow(() -> {
            String name = layout.columns().stream()
                    .filter(column -> only(header, column::equalsIgnoreCase).isEmpty())
                    .findFirst()
                    .orElse(layout.columns().getLast());
            return file.badRequest(
                    "must have exactly one column named " + name + has + ". If that is no header, " + BY_POSITION);
        });
    }

    /** Whether headers often have this word. */
    static boolean isUsualName(String word) {
        return USUAL_WORDS.contains(bare(word)) || isAttribute(word);
    }

    private static String bare(String name) {
        return FILLER.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }

    static boolean isAttribute(String name) {
        return ATTRIBUTE.matcher(name).matches();
    }

    /** How many fields a row needs. */
    int reach() {
        return Math.max(first, second) + 1;
    }

    boolean contains(int column) {
        return column == first || column == second;
    }

    private static boolean isThing(String name) {
        return THING.matcher(name).matches();
    }

    private static Optional<Integer> only(List<String> header, Predicate<String> isWanted) {
        List<Integer> found = Stream.iterate(0, i -> i < header.size(), i -> i + 1)
                .filter(i -> isWanted.test(header.get(i)))
                .toList();
        return found.size() == 1 ? Optional.of(found.getFirst()) : Optional.empty();
    }
}
