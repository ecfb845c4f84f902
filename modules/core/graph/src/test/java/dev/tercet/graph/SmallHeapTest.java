package dev.tercet.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Build;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The heap that an epoch needs must not grow with its triangles. Each case has a JVM of its own, with under four bytes
 * of heap for each triangle, so it fails whichever class holds on to them.
 */
@Tag("slow")
class SmallHeapTest {
    private static final long FIRST = 47_000_000_000L;
    private static final long RETENTION_S = 1_000;

    @ParameterizedTest
    @CsvSource({"250, 1000", "80, 9000", "30, 70000"})
    void aGroupWithManyCommonContactsArrivesIsErasedAndExpires(long members, long common)
            throws IOException, InterruptedException {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx96m",
                        "-XX:+UseSerialGC",
                        "--enable-native-access=ALL-UNNAMED",
                        "--class-path=" + System.getProperty("java.class.path"),
                        SmallHeapTest.class.getName(),
                        Long.toString(members),
                        Long.toString(common))
                .redirectErrorStream(true)
                .start();
        long triangles = members * (members - 1) / 2 * common + members * (members - 1) * (members - 2) / 6;

        assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8).lines())
                .containsSequence("arrived " + triangles, "erased " + triangles, "expired " + triangles);
        assertThat(jvm.waitFor()).isZero();
    }

    static void main(String[] arguments) {
        int members = Integer.parseInt(arguments[0]);
        int common = Integer.parseInt(arguments[1]);
        Grouping grouping = Grouping.ofParts(new Sharding(7, 8), 1);
        Calendar calendar =
                new Calendar(RetentionPolicy.first(RETENTION_S, 0), Settings.DEFAULT.withEpochs(1_000, 1), grouping);
        Duty duty = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
        try (Replica replica = new Replica(grouping.sharding(), duty, 0, Samples.LARGE_CACHE)) {
            Alone team = new Alone(replica, grouping, calendar);
            IO.println("arrived " + form(team, calendar, members, common));

            List<Erasure> everybody = LongStream.range(FIRST, FIRST + members)
                    .mapToObj(member -> new Erasure(member, 1))
                    .toList();
            long erased = -team.close(team.position + 1, new Edges(0), everybody, false)
                    .triangles();
            IO.println("erased " + (erased + departuresWithin(team, 10)));

            var _ = form(team, calendar, members, common);
            IO.println("expired " + departuresWithin(team, 2 * RETENTION_S));
        }
    }

    /** The members get their contacts one by one, and call one another in one epoch. Returns its triangles. */
    private static long form(Alone team, Calendar calendar, int members, int common) {
        Edges pairs = new Edges(0);
        for (long member = FIRST; member < FIRST + members; member++) {
            Edges star = new Edges(0);
            for (int contact = 0; contact < common; contact++) {
                star.add(member, FIRST + members + contact);
            }
            team.close(team.position + 1, star);
            for (long other = FIRST; other < member; other++) {
                pairs.add(other, member);
            }
        }
        Forgetting epoch = new Forgetting(team, calendar, team.agenda, ++team.position, List.of(), Build.FORMAT);
        var _ = epoch.depart();
        Pass.Outcome arrivals = epoch.arrive(Arrivals.of(Dates.NONE, 1, _ -> pairs));
        epoch.finish(arrivals.changes());
        team.agenda = epoch.agenda();
        return arrivals.credits().triangles();
    }

    private static long departuresWithin(Alone team, long epochs) {
        return -LongStream.rangeClosed(team.position + 1, team.position + epochs)
                .map(epoch -> team.close(epoch, new Edges(0)).triangles())
                .sum();
    }
}
