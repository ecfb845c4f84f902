package dev.tercet.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** A group's offset at the brokers, and what its metadata says about who put it there. */
sealed interface Commit {
    String MARK = "tercet cluster ";
    Pattern ADVICE = Pattern.compile(
            MARK + "(?<cluster>[^;]+); site (?<site>[^;]+); topic (?<topic>[^;]+)" + "(?:; token (?<token>.+))?");
    Pattern OF_FORMAT_10 = Pattern.compile("(?:sending (?<slices>[^;]+); )?(?:to [^;]+; )?"
            + "(?:repeats before (?<repeats>\\d+) since \\d+; )?(?:check below \\d+; )?" + MARK + "(?<cluster>[^;]+)");

    OffsetAndMetadata offset();

    /** An operator wants the group to go on from here. */
    record ByHand(OffsetAndMetadata offset) implements Commit {}

    /** A source has put it there, for this cluster. */
    sealed interface Marked extends Commit {
        String cluster();
    }

    /**
     * A copy of how far a site had got. It shows the group's lag, and decides nothing that the cluster knows.
     *
     * @param token the name that owns the offset there, which sources of format 11 did not say
     */
    record Advice(
            OffsetAndMetadata offset,
            String cluster,
            String site,
            String topicId,
            @Nullable String token) implements Marked {
        static OffsetAndMetadata of(long offset, String cluster, String site, String topicId, String token) {
            return new OffsetAndMetadata(
                    offset, MARK + cluster + "; site " + site + "; topic " + topicId + "; token " + token);
        }
    }

    /**
     * Sources up to format 10 kept their place only at the brokers.
     *
     * @param sentBefore the messages from the offset to here may have been saved too
     */
    record Inherited(OffsetAndMetadata offset, String cluster, long sentBefore) implements Marked {}

    static Commit of(OffsetAndMetadata offset) {
        Matcher advice = ADVICE.matcher(offset.metadata());
        Matcher old = OF_FORMAT_10.matcher(offset.metadata());
        if (advice.matches()) {
            return new Advice(
                    offset,
                    advice.group("cluster"),
                    advice.group("site"),
                    advice.group("topic"),
                    advice.group("token"));
        } else if (!old.matches()) {
            return new ByHand(offset);
        }
        long repeats = old.group("repeats") == null ? 0 : Long.parseLong(old.group("repeats"));
        long sent = old.group("slices") == null ? 0 : endOf(old.group("slices"));
        return new Inherited(offset, old.group("cluster"), Math.max(repeats, sent));
    }

    /** A slice is {@code producer:sequence:end:time[:place]}, or {@code sequence:end[:place]} as steps from the last. */
    private static long endOf(String slices) {
        long end = 0;
        for (String entry : slices.split(",", -1)) {
            if (!entry.startsWith("#") && !entry.startsWith("=")) {
                String[] fields = entry.split(":", -1);
                end = fields.length < 4 ? end + Long.parseLong(fields[1]) : Long.parseLong(fields[2]);
            }
        }
        return end;
    }
}
