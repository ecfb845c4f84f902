package dev.tercet.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins all that replicas compare about seeded runs of whole epochs: their letters, credits, changes and checksums. Twins of
 * two builds that differ in these stop a cluster in a rolling restart. So the values of a released format never change.
 */
class EpochFormatsTest {
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(1_000, 1);
    private static final Duty DUTY = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final long FIRST_EPOCH = 1_800_000_000L;
    private static final long FIRST_NUMBER = 47_000_000_000L;
    private static final int PARTS = 4;

    /** With small limits, these few records make hubs, long rows, strands and many rounds. */
    @ParameterizedTest
    @CsvSource({
        "11, 0, 36af36d3101ed62a, 08b534649cfbd4e2, 23d4c602fed3bec6, 9b9a93287654f2d2",
        "11, 20, 1d41c8547702b1bc, 0dea90ccc413390a, df66afe1a2cccbe9, b9ec9110d295f9dc",
    })
    void hubsErasuresDatesExpiryAndLulls(
            int format, int retentionS, String letters, String credits, String changes, String checksums)
            throws NoSuchAlgorithmException {
        Random random = new Random(1);
        try (Run run = new Run(new Grouping(new Sharding(1, 16), PARTS, 6, 16, 2_000), retentionS, format)) {
            for (int turn = 0; turn < 160; turn++) {
                Edges records = new Edges(0);
                // The records come in two bursts, so that lulls begin and end.
                for (int i = turn % 80 < 30 ? 20 + 200 * (turn % 3) : 0; i > 0; i--) {
                    add(
                            records,
                            random.nextBoolean() ? 50 * random.nextInt(3) : random.nextInt(150),
                            random.nextInt(150));
                }
                List<Erasure> erasures = turn % 11 == 10
                        ? List.of(new Erasure(FIRST_NUMBER + 25L * random.nextInt(5), 1 + random.nextInt(6)))
                        : List.of();
                run.close(records, random.nextInt(1 << random.nextInt(18)), erasures, 1 + turn % 3);
            }

            assertThat(run.triangles).isGreaterThan(5_000);
            assertThat(run.fingerprints()).containsExactly(letters, credits, changes, checksums);
        }
    }

    /** One number becomes a hub by the limits that nodes use, and is erased. */
    @ParameterizedTest
    @CsvSource("11, 06327619aef3fb9d, 7d3e81c4eaf3f744, db6d9625f6163c8d, 8fbf8071af8e148c")
    void theShippedLimits(int format, String letters, String credits, String changes, String checksums)
            throws NoSuchAlgorithmException {
        Random random = new Random(2);
        try (Run run = new Run(Grouping.ofParts(new Sharding(2, 32), PARTS), 3_600, format)) {
            for (int turn = 0; turn < 8; turn++) {
                Edges records = new Edges(0);
                for (int i = turn < 4 ? 80_000 : 0; i > 0; i--) {
                    add(
                            records,
                            random.nextBoolean() ? 0 : random.nextInt(1 << random.nextInt(17)),
                            random.nextInt(100_000));
                }
                run.close(records, 0, turn == 4 ? List.of(new Erasure(FIRST_NUMBER, 3)) : List.of(), 1);
                if (turn == 3) {
                    assertThat(run.team.replica.hubs()).containsExactly(FIRST_NUMBER);
                }
            }

            assertThat(run.fingerprints()).containsExactly(letters, credits, changes, checksums);
        }
    }

    /** Epochs that reach these are too large for a quick test. */
    @Test
    void theLimitsThatDivideALargeEpoch() {
        Grouping grouping = Grouping.ofParts(new Sharding(1, 64), PARTS);

        assertThat(grouping.passRecords()).isEqualTo(131_072);
        assertThat(grouping.looseCredits()).isEqualTo(1_048_576);
        assertThat(grouping.roundBytes()).isEqualTo(8 << 20);
        assertThat(grouping.largeRoundBytes()).isEqualTo(16 << 20);
        assertThat(grouping.mostStrands()).isEqualTo(8);
    }

    private static void add(Edges records, int one, int other) {
        if (one != other) {
            records.add(FIRST_NUMBER + Math.min(one, other), FIRST_NUMBER + Math.max(one, other));
        }
    }

    /** A duty that takes each epoch in the order of a node's leaders. */
    private static final class Run implements AutoCloseable {
        final Together team;
        long triangles;

        private final Calendar calendar;
        private final CreditCodec codec = new CreditCodec(Samples.HOMES, 1, PARTS);
        private final int format;
        private final List<List<byte[]>> sent = new ArrayList<>();
        private final MessageDigest letters = MessageDigest.getInstance("SHA-256");
        private final MessageDigest credits = MessageDigest.getInstance("SHA-256");
        private final MessageDigest changes = MessageDigest.getInstance("SHA-256");
        private final MessageDigest checksums = MessageDigest.getInstance("SHA-256");
        private long epoch = FIRST_EPOCH;

        Run(Grouping grouping, int retentionS, int format) throws NoSuchAlgorithmException {
            this.format = format;
            calendar = new Calendar(RetentionPolicy.first(retentionS, 0), SETTINGS, grouping);
            team = new Together(new Replica(grouping.sharding(), DUTY, 0, Samples.LARGE_CACHE), grouping, DUTY);
            for (Together.Member member : team.members) {
                sent.add(new ArrayList<>());
                member.witness = sent.getLast()::add;
            }
        }

        void close(Edges records, int minutesAgo, List<Erasure> erasures, int passes) {
            epoch++;
            int date = Dates.of(SETTINGS.stampOf(epoch)) - minutesAgo;
            List<Edges> dealt = calendar.grouping().deal(records);
            List<List<byte[]>> shares = team.each(member -> {
                Forgetting forgetting = new Forgetting(member, calendar, member.agenda, epoch, erasures, format);
                Credits departures = forgetting.depart();
                Pass.Outcome arrivals = new Pass.Outcome(Credits.NONE, List.of());
                if (records.size() == 0) {
                    forgetting.lookAhead();
                } else {
                    arrivals = forgetting.arrive(
                            Arrivals.of(date, passes, pass -> everyNth(dealt.get(member.index), passes, pass)));
                }
                forgetting.finish(arrivals.changes());
                member.agenda = forgetting.agenda();
                synchronized (this) {
                    triangles += arrivals.credits().triangles();
                }
                return codec.split(arrivals.credits(), departures, forgetting.erased());
            });

            sent.forEach(own -> own.forEach(letters::update));
            sent.forEach(List::clear);
            for (int part = 0; part < PARTS; part++) {
                int receiver = part;
                credits.update(
                        codec.sum(shares.stream().map(own -> own.get(receiver)).toList(), format));
            }
            // The parts log side by side, so only each shard's changes have an order.
            IntStream.range(0, team.replica.shards.size())
                    .forEach(shard -> team.replica.log.stream()
                            .filter(bytes -> Changes.decode(bytes).shard() == shard)
                            .forEach(changes::update));
            team.replica.log.clear();
            team.replica
                    .digests()
                    .forEach(digest -> checksums.update((digest.entries() + " " + digest.checksum()).getBytes(UTF_8)));
        }

        List<String> fingerprints() {
            return List.of(letters, credits, changes, checksums).stream()
                    .map(digest -> HexFormat.of().formatHex(digest.digest(), 0, 8))
                    .toList();
        }

        @Override
        public void close() {
            team.replica.close();
        }

        private static Edges everyNth(Edges records, int n, int first) {
            Edges some = new Edges(0);
            for (int i = first; i < records.size(); i += n) {
                some.add(records.first(i), records.second(i));
            }
            return some;
        }
    }
}
