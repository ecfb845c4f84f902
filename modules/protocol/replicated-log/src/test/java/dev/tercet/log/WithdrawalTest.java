package dev.tercet.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.fakes.World;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A link narrows under bulky records. The writer dies before, while or after it withdraws them. */
class WithdrawalTest {
    private static final int RECORDS = 150;

    static LongStream deathsMillis() {
        return LongStream.concat(LongStream.range(0, 12).map(step -> 1_400 + 150 * step), LongStream.of(10_000));
    }

    @ParameterizedTest
    @MethodSource("deathsMillis")
    void theNextWriterFindsWhatTheLastOneWasTold(long deathMillis) {
        try (Writers writers = new Writers(deathMillis, Topologies.of(3, 2))) {
            World world = writers.world;
            Writers.Writer writer = writers.takeOver("a-1");
            world.starveLink(0, world.machine(writer.log().partner()).site(), 2);
            Map<Long, Integer> told = new TreeMap<>();
            for (long mark = 0; mark < RECORDS; mark++) {
                var _ = writer.log()
                        .append(mark, Writers.content(mark), mark % 50 == 49)
                        .thenAccept(record -> told.put(record.mark(), record.bytes().length));
            }
            world.runFor(deathMillis);
            writer.machine().losePower();
            world.heal();
            writers.boot(writer.machine());
            world.runFor(3_000);

            Writers.Writer next = writers.takeOver("a-2");
            Map<Long, Integer> found = new TreeMap<>();
            next.machine().run(() -> {
                LogReader reader = next.log().read(0);
                for (LogRecord record = reader.next(); record != null; record = reader.next()) {
                    assertThat(record.bytes()).isIn(new byte[0], Writers.content(record.mark()));
                    assertThat(found.put(record.mark(), record.bytes().length)).isNull();
                }
            });
            assertThat(found).containsAllEntriesOf(told);
            if (deathMillis == 10_000) {
                assertThat(told).hasSize(RECORDS).containsEntry(148L, 48).containsEntry(149L, 0);
            }
        }
    }
}
