package dev.tercet.cli;

import dev.tercet.reading.Rejected;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Holds the two columns that a header's names suggest against the values below them. A column {@code source} may say where
 * a fact was learnt, and a row of weight 0 may say that there is no edge. It checks nothing if the user has named the ends.
 */
final class GuessedEnds {
    private static final int MOST_RIVALS = 6;
    private static final Pattern OF_ROWS = Pattern.compile("(?i)(edge|row)?[ _]?(id|index|no\\.?)|unnamed: 0|#");
    private static final Pattern WEIGHT = Pattern.compile("(?i)w|.*weight|value|count");
    private static final Pattern ZERO = Pattern.compile("[-+]?(0+\\.?0*|\\.0+)([eE][-+]?\\d+)?");

    private final InputFile file;
    private final List<String> header;

    /** The ends, and then the columns that could be ends too. Empty if there are none. */
    private final List<Integer> compared;

    private final int weight;
    private final Columns ends;
    private final SharedValues values;

    GuessedEnds(InputFile file, Layout layout, List<String> header, Columns ends) {
        this.file = file;
        this.header = header;
        this.ends = ends;
        int width = layout.isEdgeList() && layout.columns().isEmpty() ? header.size() : 0;
        List<Integer> rivals = IntStream.range(0, width)
                .filter(at -> !ends.contains(at) && !Columns.isAttribute(header.get(at)))
                .filter(at -> !OF_ROWS.matcher(header.get(at)).matches())
                .limit(MOST_RIVALS)
                .boxed()
                .toList();
        compared = rivals.isEmpty()
                ? rivals
                : IntStream.concat(
                                IntStream.of(ends.first(), ends.second()),
                                rivals.stream().mapToInt(at -> at))
                        .boxed()
                        .toList();
        weight = IntStream.range(0, width)
                .filter(at -> WEIGHT.matcher(header.get(at)).matches())
                .findFirst()
                .orElse(-1);
        values = new SharedValues(compared.size());
    }

    /** Tools disagree on whether such an entry is an edge. A self-loop adds nothing either way. */
    static void requireNoZero(String first, String second, String weight, String remedy) throws Rejected {
        if (!first.strip().equals(second.strip()) && mayBeZero(weight.strip())) {
            throw new Rejected("a weight of 0 may mean that there is no edge. If it does, take such rows out. If they"
                    + " are edges, " + remedy);
        }
    }

    /** The names of the columns that {@link #add} reads. */
    List<String> columns() {
        return IntStream.range(0, header.size())
                .filter(at -> at == weight || compared.contains(at))
                .mapToObj(header::get)
                .toList();
    }

    void add(IntFunction<String> fields) throws Rejected {
        if (weight >= 0) {
            requireNoZero(
                    fields.apply(ends.first()),
                    fields.apply(ends.second()),
                    fields.apply(weight),
                    "name the ends with --columns");
        }
        if (!compared.isEmpty()) {
            values.add(compared.stream().map(fields::apply).toList());
        }
    }

    /** Two further columns, such as the ends' countries, may share more than the ends do, unless those share nothing. */
    void atEnd() {
        for (int second = 2; second < compared.size(); second++) {
            double ofEnds = values.ofEnds();
            for (int first = 0; first < (ofEnds == 0 ? second : 2); first++) {
                if (values.mayBeEnds(first, second, 2 * ofEnds)) {
                    throw file.badRequest("has more ids in both " + nameOf(first) + " and " + nameOf(second)
                            + " than in both " + nameOf(0) + " and " + nameOf(1)
                            + ", so either two may be the ends. Name them with --columns");
                }
            }
        }
    }

    private static boolean mayBeZero(String text) {
        return !text.isEmpty() && text.charAt(0) <= '0' && ZERO.matcher(text).matches();
    }

    private String nameOf(int place) {
        return Words.printable(header.get(compared.get(place)));
    }
}
