package dev.tercet.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An erasure takes as long as its work needs, and those that overlap share the time. */
@Tag("slow")
class ErasurePriceTest {
    private static final long HUB = 100_000_000_000L;
    private static final long CONTACTS = HUB + 1_000_000;

    private final Cluster cluster = new Cluster(5, Topologies.of(3, 1, Cluster.FEW_SHARDS));
    private long lastStamp;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aHubLeavesMoreSlowlyIfItsContactsHaveManyContacts() {
        cluster.startAll();
        saveStar(HUB, CONTACTS, 40_000);
        saveStar(HUB + 1, 2 * CONTACTS, 40_000);
        // The hub's lowest contacts have no others, so its first page says nothing.
        LongStream.rangeClosed(2, 61).forEach(other -> saveStar(HUB + other, CONTACTS + 2_000, 38_000));

        Privacy.Receipt cheap = erase("a-1", HUB + 1);
        assertThat(cheap.end() - cheap.stamp()).isEqualTo(500);
        awaitCounted(cheap.end() + 5_000);
        Privacy.Receipt costly = erase("a-1", HUB);
        assertThat(costly.end() - costly.stamp()).isBetween(2_500L, 10_000L);
    }

    @Test
    void onSlowMachinesAHubLeavesTFresh() {
        startWithSlowCounting();
        LongStream.range(0, 60).forEach(batch -> saveStar(HUB, CONTACTS + 500 * batch, 500));

        Privacy.Receipt receipt = erase("a-1", HUB);

        assertThat(oldestTUntil(receipt.end())).as("the age of T").isLessThan(5_000);
        assertThat(edges()).isZero();
    }

    @Test
    void erasuresAtDifferentNodesQueueAndASmallOneGoesAhead() {
        startWithSlowCounting();
        int hubs = 12;
        for (int hub = 0; hub < hubs; hub++) {
            for (int batch = 0; batch < 6; batch++) {
                saveStar(HUB + hub, CONTACTS + 10_000L * hub + 500L * batch, 500);
            }
        }
        saveStar(HUB + hubs, 2 * CONTACTS, 120);

        List<ErrorCode> refusals = new ArrayList<>();
        long oldestMillis = 0;
        for (int hub = 0; hub < hubs; ) {
            try {
                lastStamp = Math.max(
                        lastStamp,
                        erase("abc".charAt(hub % 3) + "-1", HUB + hub).end());
                hub++;
            } catch (TercetException refusal) {
                if (refusals.isEmpty()) {
                    assertThat(erase("b-1", HUB + hubs).done()).isNull();
                }
                refusals.add(refusal.code());
                oldestMillis =
                        Math.max(oldestMillis, oldestTUntil(cluster.status().watermark() + 1_000));
            }
        }

        assertThat(Math.max(oldestMillis, oldestTUntil(lastStamp)))
                .as("the age of T")
                .isLessThan(8_000);
        assertThat(refusals).isNotEmpty().containsOnly(ErrorCode.FALLING_BEHIND);
        assertThat(edges()).isZero();
    }

    @Test
    void aListThatWaitsForEachOrderGetsInSoonBesideTwoHubs() {
        startWithSlowCounting();
        for (int hub = 0; hub < 2; hub++) {
            for (int batch = 0; batch < 30; batch++) {
                saveStar(HUB + hub, CONTACTS + 100_000L * hub + 500L * batch, 500);
            }
        }
        LongStream.range(2, 6).forEach(other -> saveStar(HUB + other, CONTACTS + 100_000L * other, 1_500));
        erase("a-1", HUB);
        erase("a-1", HUB + 1);

        for (long other = 2; other < 6; other++) {
            long askedMillis = cluster.world.nowMillis();
            while (!erasesAndWaits(HUB + other)) {
                cluster.world.runFor(500);
                assertThat(cluster.world.nowMillis() - askedMillis)
                        .as("the time of the refusals")
                        .isLessThan(8_000);
            }
        }
    }

    @Test
    void anErasureThatAReplayRepeatsIsNeitherSlowedNorRefused() {
        startWithSlowCounting();
        for (int hub = 0; hub < 2; hub++) {
            for (int batch = 0; batch < 20; batch++) {
                saveStar(HUB + hub, CONTACTS + 100_000L * hub + 500L * batch, 500);
            }
        }
        List<Long> lengths = new ArrayList<>();
        for (int hub = 0; hub < 2; hub++) {
            cluster.call("a-1", engine -> engine.privacy().renewReplay());
            Privacy.Receipt receipt = erase("a-1", HUB + hub);
            lengths.add(receipt.end() - receipt.stamp());
        }

        assertThat(lengths.getLast()).isBetween(lengths.getFirst(), 3 * lengths.getFirst());
    }

    private boolean erasesAndWaits(long number) {
        try {
            awaitCounted(erase("a-1", number).end());
            return true;
        } catch (TercetException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.FALLING_BEHIND);
            return false;
        }
    }

    /** A node counts about 1,000 edges a second. */
    private void startWithSlowCounting() {
        cluster.world
                .machines()
                .forEach(machine ->
                        cluster.start(machine.name(), BusyProcessor.in(machine.boot(), 8), cluster.topology));
        cluster.world.runFor(8_000);
        cluster.awaitWhole();
    }

    private void saveStar(long centre, long first, int contacts) {
        Edges star = new Edges(contacts);
        LongStream.range(first, first + contacts).forEach(contact -> star.add(centre, contact));
        awaitCounted(cluster.call("a-1", engine -> engine.ingest().save(new Ingest.Batch(null, 0, star)))
                .stamp());
    }

    private Privacy.Receipt erase(String node, long number) {
        return cluster.call(node, engine -> engine.privacy().erase(List.of(number)));
    }

    private void awaitCounted(long stamp) {
        cluster.await(status -> status.watermark() >= stamp, 60_000);
    }

    private long oldestTUntil(long stamp) {
        long[] oldestMillis = {0};
        cluster.await(
                status -> {
                    oldestMillis[0] = Math.max(oldestMillis[0], status.now() - status.watermark());
                    return status.watermark() >= stamp;
                },
                3_600_000);
        return oldestMillis[0];
    }

    private long edges() {
        return cluster.call("a-1", engine -> engine.answers().count(Moment.LATEST))
                .edges();
    }
}
