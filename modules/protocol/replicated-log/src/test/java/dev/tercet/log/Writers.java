package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Progress;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.World;
import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import dev.tercet.model.Topology;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Fake machines with real gossip, any of which can take the log over. */
final class Writers implements AutoCloseable {
    static final String KEY = "log";

    /** A record's bytes follow from its mark, so that any mix-up of parts shows. */
    record Writer(Machine machine, Platform platform, ReplicatedLog log) {
        CompletableFuture<LogRecord> append(long mark) {
            return log.append(mark, content(mark));
        }
    }

    final World world;
    ReplicatedLog.Rolling rolling = new ReplicatedLog.Rolling(30_000, 64 << 20);
    UnaryOperator<Ledgers> interceptLedgers = UnaryOperator.identity();
    UnaryOperator<Platform> interceptBoot = UnaryOperator.identity();
    LongSupplier guessedTerm = () -> 0;
    Optional<ReplicatedLog.Predecessor> predecessor = Optional.empty();
    ReplicatedLog.End lastEnd;
    private final Map<String, Membership> memberships = new TreeMap<>();
    private final ClusterRecord record;
    private int boots;

    Writers(long seed, Topology topology) {
        world = new World(seed, topology);
        List<Integer> sites =
                IntStream.range(0, topology.sites().size()).boxed().toList();
        List<List<Integer>> partners = sites.stream()
                .map(site -> sites.stream().filter(other -> !other.equals(site)).toList())
                .toList();
        Plan plan = new Plan(List.of(), List.of(), List.of(), partners);
        record = ClusterRecord.first(seed, 0, topology, new Layout(plan, List.of()));
        world.machines().forEach(this::boot);
        world.runFor(3_000);
    }

    /** Every fiftieth record needs three entries. */
    static byte[] content(long mark) {
        byte[] bytes = new byte[mark % 50 == 49 ? 2 * Tuning.SHIPPED.log().entryBytes + 5 : (int) (mark % 50)];
        new SplittableRandom(mark).nextBytes(bytes);
        return bytes;
    }

    void boot(Machine machine) {
        Membership membership = new Membership(
                interceptBoot.apply(machine.boot()), machine.name(), ++boots, record, Progress.initial(record));
        membership.start();
        memberships.put(machine.name(), membership);
    }

    Membership membership(String node) {
        return memberships.get(node);
    }

    Bookies bookiesOf(Machine machine) {
        Membership membership = memberships.get(machine.name());
        return new Bookies(machine.platform(), membership.state(), membership.peers(), membership.links());
    }

    CompletableFuture<Writer> startTakeover(String node) {
        Machine machine = world.machine(node);
        Platform platform = machine.platform()
                .withLedgers(interceptLedgers.apply(machine.platform().ledgers()));
        Membership membership = memberships.get(node);
        ReplicatedLog.Observer observer = new ReplicatedLog.Observer() {
            @Override
            public void waitsFor(List<String> nodes) {}

            @Override
            public long lastTerm() {
                return guessedTerm.getAsLong();
            }

            @Override
            public Optional<ReplicatedLog.Predecessor> predecessor() {
                return predecessor;
            }
        };
        return machine.start(() -> new Writer(
                machine,
                platform,
                ReplicatedLog.takeOver(platform, membership, platform.scope(), KEY, rolling, observer, end -> {
                    lastEnd = end;
                    return Optional.empty();
                })));
    }

    Writer takeOver(String node) {
        return world.await(startTakeover(node));
    }

    /** One record every 50 ms. Returns the longest wait for a confirmation. */
    long write(Writer writer, long fromMark, long toMark) {
        long[] worstMillis = {0};
        CompletableFuture<?> last = null;
        for (long mark = fromMark; mark < toMark; mark++) {
            long startMillis = world.nowMillis();
            last = writer.append(mark)
                    .thenRun(() -> worstMillis[0] = Math.max(worstMillis[0], world.nowMillis() - startMillis));
            world.runFor(50);
        }
        world.await(last);
        return worstMillis[0];
    }

    List<Long> marks(Writer writer, long fromMark) {
        return writer.machine.call(() -> {
            List<Long> marks = new ArrayList<>();
            LogReader reader = writer.log.read(fromMark);
            for (LogRecord next = reader.next(); next != null; next = reader.next()) {
                assertThat(Arrays.equals(next.bytes(), content(next.mark())))
                        .as("record %d is whole", next.mark())
                        .isTrue();
                marks.add(next.mark());
            }
            return marks;
        });
    }

    static List<Long> range(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }

    void awaitRedundant(Writer writer) {
        world.runFor(2_000);
        for (int waited = 0; !writer.log.isRedundant(); waited++) {
            assertThat(waited).as("seconds until there are two copies").isLessThan(90);
            world.runFor(1_000);
        }
        world.runFor(1_000);
    }

    @Override
    public void close() {
        world.close();
    }
}
