package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.closing.ClueBox;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import dev.tercet.graph.Grouping;
import dev.tercet.model.Dates;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Platform;
import dev.tercet.query.Answerer;
import dev.tercet.reads.GraphCalls;
import dev.tercet.reads.GraphClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A read that a stall has cut short says nothing about the graph. One node stands in for the graphs of three duties. */
class PartialReadsTest {
    private static final int SHARDS = 16;

    private final Topology topology = Topologies.of(3, 1, Settings.DEFAULT.withParts(1, SHARDS));
    private final World world = new World(1, topology);
    private final Machine machine = world.machine("a-1");
    private final long now = world.nowMillis();
    private final Membership membership;
    private final Grouping grouping;
    private final CountedGraph graph;

    PartialReadsTest() {
        Plan plan = new Plan(List.of(), List.of(0, 1, 2), List.of(1, 2, 0), List.of());
        Layout layout = new Layout(plan, Collections.nCopies(3, List.of(List.of("a-1"))));
        ClusterRecord record = ClusterRecord.first(1, topology.settings().epochAt(now), topology, layout);
        Platform platform = machine.boot();
        membership = new Membership(platform, "a-1", 1, record, Progress.initial(record));
        grouping = new GraphClient(platform, membership).grouping();
        graph = new CountedGraph(platform, membership, new Answerer(platform, membership), null);
        machine.run(membership::start);
    }

    @AfterEach
    void close() {
        world.close();
    }

    @Test
    void aDutyThatStallsAtTheEndOfEachShardLeavesAFairSample() {
        serveScans(duty -> duty == 1 ? 1 : SHARDS);

        List<Link> sample = machine.call(() -> graph.sample(now));

        int lastShard = sample.stream()
                .mapToInt(link -> grouping.shardOf(link.low(), 0))
                .max()
                .orElse(0);
        assertThat(sample).hasSizeGreaterThanOrEqualTo(100);
        assertThat(sample.stream().map(Link::low))
                .as("all duties are cut at one place")
                .containsExactlyInAnyOrderElementsOf(numbers()
                        .filter(number -> grouping.shardOf(number, 0) <= lastShard)
                        .boxed()
                        .toList());
    }

    @Test
    void anEmptySampleDoesNotSayThatTheNetworkStoodStill() {
        Inflow inflow = new Inflow();
        inflow.add(List.of(new Answers.Point(now - 600_000, 0, 5_000), new Answers.Point(now, 0, 10_000)), 0, 0);
        Pace pace = new Pace(inflow, new TreeMap<>(), 0, new TreeMap<>(), new TreeMap<>(), null);

        assertThat(pace.share(List.of(Link.between(1, 2).withDate(Dates.of(now - 120_000)))))
                .isBetween(0.4, 0.5);
    }

    @Test
    void aNodeThatWasSilentIsAskedForItsCluesAgain() {
        List<Long> askedAfter = new ArrayList<>();
        membership.network().serve(ClueBox.RPC, ask -> {
            askedAfter.add(topology.settings().stampOf(ask.after()));
            if (askedAfter.size() == 1) {
                throw new TercetException(ErrorCode.NO_REPLY, "stalled");
            }
            return new ClueBox.Found(List.of());
        });
        long start = now / 1_000 * 1_000;

        for (long after = start; after < start + 15_000; after += 5_000) {
            long from = after;
            machine.call(() -> graph.clues(from, from + 5_000, 100));
        }

        assertThat(askedAfter).containsExactly(start, start, start + 10_000);
    }

    /** Each has one edge, which the duty of its remainder counts. */
    private static LongStream numbers() {
        return LongStream.rangeClosed(1, 900);
    }

    private void serveScans(IntUnaryOperator shardsPerPage) {
        membership.network().serve(GraphCalls.SCAN, ask -> {
            int duty = ask.part().duty();
            int end = ask.shard() + shardsPerPage.applyAsInt(duty);
            long[] ends = numbers()
                    .filter(number -> number % 3 == duty)
                    .filter(number -> grouping.shardOf(number, 0) >= ask.shard() && grouping.shardOf(number, 0) < end)
                    .flatMap(number -> LongStream.of(number, number + 1_000))
                    .toArray();
            return new GraphCalls.ScannedEdges(ends, end >= SHARDS ? null : new long[] {end, 0, 0});
        });
    }
}
