package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CostLimitTest {
    private static final String TAKEN = "taken";
    private static final Edges CLIQUE = clique(1_414, 1);

    private final World world = new World(1, Topologies.of(2, 1));
    private final Machine machine = world.machine("a-1");
    private int threads = 10;
    private long contacts;
    private long answerMillis;
    private int questions;
    private boolean isSaved;

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void aCliqueIsRefusedOnlyIfItsMembersHaveManyContacts() {
        assertThat(outcome(CLIQUE)).isEqualTo(TAKEN);
        contacts = 10_000;
        assertThat(outcome(CLIQUE)).matches("TOO_LARGE .* at most 8\\d{4} records.*");
        assertThat(outcome(clique(420, 1))).isEqualTo(TAKEN);
    }

    @Test
    void aSmallMachineTakesOnlySmallerBatchesAmongHubs() {
        contacts = 30_000;
        assertThat(outcome(clique(200, 1))).isEqualTo(TAKEN);
        threads = 2;
        assertThat(outcome(clique(200, 1))).startsWith("TOO_LARGE");
        assertThat(outcome(clique(100, 1))).isEqualTo(TAKEN);
    }

    @Test
    void aResendIsNotRefused() {
        contacts = 10_000;
        isSaved = true;
        assertThat(outcome(CLIQUE)).isEqualTo(TAKEN);
    }

    @Test
    void repeatsAmongAFewHubsCountOnce() {
        contacts = 5_000_000;
        assertThat(outcome(clique(10, 20_000))).isEqualTo(TAKEN);
    }

    @Test
    void ordinaryTrafficAsksNoQuestion() {
        Random random = new Random(1);
        Edges records = new Edges(0);
        while (records.size() < Ingest.MAX_RECORDS) {
            records.add(
                    random.nextInt(5) == 0 ? 7 : random.nextLong(10, 100_000_000), random.nextLong(10, 100_000_000));
        }
        assertThat(outcome(records)).isEqualTo(TAKEN);
        assertThat(questions).isZero();
    }

    @Test
    void silentTalliesDoNotStopIngest() {
        contacts = 10_000;
        answerMillis = 60_000;
        assertThat(outcome(CLIQUE)).isEqualTo(TAKEN);
    }

    private String outcome(Edges records) {
        machine.setThreads(threads);
        Platform platform = machine.boot();
        CostLimit limit = new CostLimit(platform, 4, this::contactsOf, (_, _) -> isSaved);
        return machine.call(() -> {
            try {
                limit.check(new Ingest.Batch("p", 1, records), Deadline.after(platform.scheduler(), 4_000));
                return TAKEN;
            } catch (TercetException refusal) {
                return refusal.code() + " " + refusal.getMessage();
            }
        });
    }

    private Map<Long, Long> contactsOf(List<Long> subscribers) {
        questions++;
        machine.platform().scheduler().sleep(answerMillis);
        return subscribers.stream().collect(Collectors.toMap(subscriber -> subscriber, _ -> contacts));
    }

    private static Edges clique(int members, int times) {
        Edges records = new Edges(0);
        for (int time = 0; time < times; time++) {
            for (int a = 1; a <= members; a++) {
                for (int b = 1; b < a; b++) {
                    records.add(a, b);
                }
            }
        }
        return records;
    }
}
