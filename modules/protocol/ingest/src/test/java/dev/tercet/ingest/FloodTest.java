package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Ingest;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Many senders at each of three sites send the largest batches as fast as they are answered. Few of a batch's records
 * are edges, so that the test is cheap, but each batch costs the readers as much as a million would.
 */
@Tag("slow")
class FloodTest {
    private static final int SITES = 3;
    private static final int SENDERS_PER_SITE = 24;
    private static final int EDGES_PER_BATCH = 50;
    private static final long MILLIS_PER_BATCH = 2_000;
    private static final long RETRY_MILLIS = 500;
    private static final long BATCH_NUMBER = 7;

    private record Failure(int site, ErrorCode code) {}

    private final Cluster cluster = new Cluster(1, Topologies.of(SITES, 2));
    private final World world = cluster.world;
    private final Ingest.Batch batch = largestBatch();
    private final Map<Long, Integer> edgesSavedByStamp = new TreeMap<>();
    private final Set<Integer> savingSites = new HashSet<>();
    private final Set<Failure> failures = new HashSet<>();
    private boolean floods = true;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theWatermarkStaysFreshWhenALeaderDiesInAFloodOfTheLargestBatches() {
        cluster.millisPerEdge = MILLIS_PER_BATCH / EDGES_PER_BATCH;
        world.runFor(10_000);
        world.machines().forEach(this::startSenders);
        floodFor(12_000);

        Machine leader = world.machine(cluster.leaderOf(0, "any"));
        leader.kill();
        floodFor(18_000);

        cluster.boot(leader);
        startSenders(leader);
        floodFor(15_000);

        floods = false;
        world.runFor(10_000);
        cluster.awaitFresh();
        assertThat(cluster.worstLagMillis).isLessThan(15_000);
        assertThat(edgesReadByStamp()).containsAllEntriesOf(edgesSavedByStamp);
    }

    /** Every site must both save batches and refuse some, and no batch may fail for another reason. */
    private void floodFor(long millis) {
        savingSites.clear();
        failures.clear();
        world.runFor(millis);
        assertThat(savingSites).hasSize(SITES);
        assertThat(failures).extracting(Failure::site).containsAll(savingSites);
        assertThat(failures).extracting(Failure::code).isSubsetOf(ErrorCode.FALLING_BEHIND, ErrorCode.BUFFERS_FULL);
    }

    private Map<Long, Integer> edgesReadByStamp() {
        return cluster.readers.get("b-1").batches.get(BATCH_NUMBER).stream()
                .collect(Collectors.toMap(Cluster.Sighting::stamp, Cluster.Sighting::edges));
    }

    private void startSenders(Machine machine) {
        Lanes lanes = cluster.nodes.get(machine.name()).lanes();
        for (int i = 0; i < SENDERS_PER_SITE / 2; i++) {
            machine.platform().scope().spawn("sender", () -> {
                while (floods) {
                    send(machine, lanes);
                }
            });
        }
    }

    /** Asks for room first, as the HTTP server does before it reads a large body. */
    private void send(Machine machine, Lanes lanes) {
        try {
            lanes.checkRoom(null, 0);
            edgesSavedByStamp.merge(lanes.save(batch).stamp(), EDGES_PER_BATCH, Integer::sum);
            savingSites.add(machine.site());
        } catch (TercetException failure) {
            failures.add(new Failure(machine.site(), failure.code()));
            machine.platform().scheduler().sleep(RETRY_MILLIS);
        }
    }

    private static Ingest.Batch largestBatch() {
        Edges records = Cluster.batch(null, BATCH_NUMBER, EDGES_PER_BATCH).records();
        while (records.size() < Ingest.MAX_RECORDS) {
            records.add(1, 1);
        }
        return new Ingest.Batch(null, 0, records);
    }
}
