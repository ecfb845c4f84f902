package dev.tercet.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** A group's offset at the brokers, and what its metadata says about who put it there. */
sealed interface Commit {
    String MARK = "tercet cluster ";
    Pattern ADVICE = Pattern.compile(MARK + "(?<cluster>[^;]+); site (?<site>[^;]+); topic (?<topic>[^;]+)"
            + "(?:; kafka (?<kafka>[^;]*); token (?<token>.+))?");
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
     * @param kafkaId that of the Kafka cluster which has the topic
     * @param token the name that owns the offset at the site
     */
    record Writer(
            String site, @Nullable String kafkaId, @Nullable String token) {}

    /**
     * A copy of how far a site had got. It shows the group's lag, and decides nothing that the cluster knows.
     *
     * @param writer sources of format 11 gave only their site
     */
    record Advice(OffsetAndMetadata offset, String cluster, String topicId, Writer writer) implements Marked {
        static OffsetAndMetadata of(long offset, String cluster, String topicId, Writer writer) {
            return new OffsetAndMetadata(
                    offset,
                    MARK + cluster + "; site " + writer.site + "; topic " + topicId + "; kafka " + writer.kafkaId
                            + "; token " + writer.token);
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
            Writer writer = new Writer(advice.group("site"), advice.group("kafka"), advice.group("token"));
            return new Advice(offset, advice.group("cluster"), advice.group("topic"), writer);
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
