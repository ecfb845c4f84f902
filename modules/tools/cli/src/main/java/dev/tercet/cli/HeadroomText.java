package dev.tercet.cli;

import dev.tercet.api.Headroom;
import dev.tercet.api.Status;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/** The lines of status that say how much more the cluster can take. */
final class HeadroomText {
    private static final MathContext OF_AN_ESTIMATE = new MathContext(2);

    private HeadroomText() {}

    static List<String> of(Status status) {
        Headroom headroom = status.headroom();
        List<String> lines = new ArrayList<>(List.of("Headroom: " + rate(status) + "."));
        if (headroom.disk() != null) {
            lines.add(lasts("disk", headroom.disk()));
        }
        if (headroom.memory() != null) {
            lines.add(lasts("memory", headroom.memory()));
        }
        return lines;
    }

    /** With the two digits that an estimate deserves. */
    static String roughly(long value) {
        return Words.number(new BigDecimal(value).round(OF_AN_ESTIMATE).longValue());
    }

    private static String rate(Status status) {
        Headroom.Capacity capacity = status.headroom().capacity();
        String rate = roughly(status.headroom().recordsPerS());
        if (capacity == null) {
            return !status.shortages().isEmpty()
                    ? "none, for the reason above"
                    : "not known until more records are being counted";
        } else if (capacity.usedPercent() >= 100) {
            return "none at " + rate + " records/s, limited by " + limit(capacity);
        }
        return "%s of %s %s records/s are in use (%s%d%%), limited by %s"
                .formatted(
                        rate,
                        capacity.isAtLeast() ? "at least" : "about",
                        roughly(capacity.recordsPerS()),
                        capacity.isAtLeast() ? "at most " : "",
                        capacity.usedPercent(),
                        limit(capacity));
    }

    private static String limit(Headroom.Capacity capacity) {
        return switch (capacity.limitedBy()) {
            case PROCESSORS -> "the processors of " + capacity.at();
            case COUNTING -> "counting on " + capacity.at() + ", for which its neighbours wait";
            case LINK -> "the link from " + capacity.at();
        };
    }

    private static String lasts(String what, Headroom.Supply supply) {
        return "  At its recent pace, the " + what + " of " + supply.node() + " lasts "
                + Words.span(1_000 * supply.secondsLeft()) + ".";
    }
}
