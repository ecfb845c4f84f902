package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.model.Build;
import dev.tercet.model.Dates;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A duty computes its epochs, and every group's changes are then traced from its sketch. */
class SketchTest {
    private static final Duty EVERYTHING = new Duty(Samples.HOMES, Samples.plan(new Random(0), 1), 0);
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(1_000, 1);
    private static final long FIRST = SETTINGS.epochAt(1_800_000_000_000L);

    private Grouping grouping = Grouping.ofParts(new Sharding(7, 4), 2);

    /** Hubs come and go, edges age, expire and are erased, and epochs take several passes. */
    @Property(tries = 12, seed = "1")
    void aTracingHasTheBytesOfTheChanges(@ForAll long seed) {
        Random random = new Random(seed);
        int groups = 1 + random.nextInt(4);
        grouping = new Grouping(new Sharding(seed, 2 * groups), groups, 6, 16, 2_000);
        Set<Changes.Cause> causes = EnumSet.noneOf(Changes.Cause.class);
        Together duty = duty();
        try (Replica _ = duty.replica) {
            for (long epoch = FIRST; epoch < FIRST + 60; epoch++) {
                List<Edges> dealt = grouping.deal(among(random, 100, epoch < FIRST + 35 ? random.nextInt(150) : 2));
                List<Erasure> erasures =
                        random.nextInt(8) == 0 ? List.of(new Erasure(1L + random.nextInt(100), 1)) : List.of();
                List<List<Changes>> changes = close(duty, 20, epoch, dealt, 1 + random.nextInt(3), erasures);
                List<Edges> known = dealt.stream()
                        .map(records -> random.nextInt(4) == 0 ? new Edges(0) : records)
                        .toList();

                List<List<Changes>> traced = trace(epoch, sketch(changes, known, random.nextInt(20)), known);

                assertThat(traced.stream().map(SketchTest::encode).toList())
                        .usingRecursiveComparison()
                        .isEqualTo(changes.stream().map(SketchTest::encode).toList());
                changes.forEach(ofGroup -> ofGroup.forEach(some -> causes.add(some.cause())));
            }
        }
        assertThat(causes).contains(Changes.Cause.EDGES, Changes.Cause.AGES, Changes.Cause.MOVE_IN);
    }

    @Test
    void aRecordOfAYoungGraphTakesAboutTwoBits() {
        Together duty = duty();
        try (Replica _ = duty.replica) {
            List<Edges> dealt = grouping.deal(among(new Random(1), 600, 20_000));
            close(duty, 0, FIRST, grouping.deal(among(new Random(2), 600, 20_000)), 1, List.of());

            List<byte[]> sketches = sketch(close(duty, 0, FIRST + 1, dealt, 1, List.of()), dealt, 64);

            assertThat(sketches.stream().mapToInt(sketch -> sketch.length).sum())
                    .isLessThan(20_000 / 4);
        }
    }

    @Test
    void recordsAreSortedOnlyIfOneInEightIsAChange() {
        Together duty = duty();
        try (Replica _ = duty.replica) {
            List<Edges> dealt = grouping.deal(among(new Random(1), 600, 2_000));
            Sketch sketch = new Sketch(
                    grouping, 0, close(duty, 0, FIRST, dealt, 1, List.of()).getFirst());

            assertThat(sketch.gainsFrom(6L * dealt.getFirst().size())).isTrue();
            assertThat(sketch.gainsFrom(10L * dealt.getFirst().size())).isFalse();
        }
    }

    @Test
    void otherRecordsThanTheHomeSitesAreNoticed() {
        Together duty = duty();
        try (Replica _ = duty.replica) {
            List<Edges> dealt = grouping.deal(among(new Random(1), 600, 500));
            List<byte[]> sketches = sketch(close(duty, 0, FIRST, dealt, 1, List.of()), dealt, 1);
            List<Edges> others = grouping.deal(among(new Random(1), 600, 510));

            assertThatThrownBy(() -> trace(FIRST, sketches, others)).isInstanceOf(TercetException.class);
        }
    }

    @Property(tries = 200, seed = "1")
    void aSelectionHasItsEntriesHoweverSparseTheyAre(@ForAll long seed) {
        Random random = new Random(seed);
        Entries candidates = new Entries();
        Entries entries = new Entries();
        int oneIn = 1 << random.nextInt(10);
        for (int i = random.nextInt(3_000); i < 4_000; i++) {
            if (random.nextInt(50) > 0) {
                candidates.add(i / 3, 1 + i % 3);
            }
            if (random.nextInt(oneIn) == 0 && (i < 3_000 || i > 3_700)) {
                entries.add(i / 3, 1 + i % 3);
            }
        }
        Wire.Writer out = new Wire.Writer(0).field(Wire.VERSION, 1);
        Selection.write(out, candidates, entries);

        Entries read = Selection.read(new Wire.Reader(out.seal()), candidates);

        assertThat(read.keys.toArray()).isEqualTo(entries.keys.toArray());
        assertThat(read.neighbours.toArray()).isEqualTo(entries.neighbours.toArray());
    }

    private Together duty() {
        return new Together(
                new Replica(grouping.sharding(), EVERYTHING, Samples.ALL_CLASSES, Samples.LARGE_CACHE),
                grouping,
                EVERYTHING);
    }

    private List<byte[]> sketch(List<List<Changes>> changes, List<Edges> records, int leastLetterEntries) {
        return IntStream.range(0, changes.size())
                .mapToObj(group ->
                        new Sketch(grouping, group, changes.get(group)).encode(records.get(group), leastLetterEntries))
                .toList();
    }

    private List<List<Changes>> trace(long epoch, List<byte[]> sketches, List<Edges> records) {
        List<Tracing> tracings = new ArrayList<>();
        List<List<byte[]>> letters = new ArrayList<>();
        for (int group = 0; group < sketches.size(); group++) {
            tracings.add(new Tracing(grouping, group, epoch, sketches.get(group)));
            letters.add(
                    tracings.getLast().begin(tracings.getLast().needsRecords() ? records.get(group) : new Edges(0)));
        }
        return IntStream.range(0, sketches.size())
                .mapToObj(group -> tracings.get(group)
                        .finish(letters.stream()
                                .filter(_ -> tracings.get(group).needsLetters())
                                .map(sent -> sent.get(group))
                                .toList()))
                .toList();
    }

    /** Returns each group's changes. */
    private List<List<Changes>> close(
            Together duty, long windowSeconds, long epoch, List<Edges> dealt, int passes, List<Erasure> erasures) {
        Calendar calendar = new Calendar(RetentionPolicy.first(windowSeconds, 0), SETTINGS, grouping);
        int date = Dates.of(SETTINGS.stampOf(epoch));
        int logged = duty.replica.log.size();
        duty.each(member -> {
            Edges records = dealt.get(member.index);
            Forgetting forgetting = new Forgetting(member, calendar, member.agenda, epoch, erasures, Build.FORMAT);
            forgetting.depart();
            forgetting.finish(forgetting
                    .arrive(Arrivals.of(date, passes, pass -> everyNth(records, pass, passes)))
                    .changes());
            member.agenda = forgetting.agenda();
            return true;
        });
        List<Changes> all =
                duty.replica.log.stream().skip(logged).map(Changes::decode).toList();
        return IntStream.range(0, dealt.size())
                .mapToObj(group -> all.stream()
                        .filter(some -> some.shard() / grouping.shardsPerGroup() == group)
                        .toList())
                .toList();
    }

    private static Edges everyNth(Edges records, int first, int step) {
        Edges some = new Edges(0);
        for (int i = first; i < records.size(); i += step) {
            some.add(records.first(i), records.second(i));
        }
        return some;
    }

    private static List<byte[]> encode(List<Changes> changes) {
        return changes.stream().map(Changes::encode).toList();
    }

    /** A few numbers, both small and large, have far more contacts than the rest. */
    private static Edges among(Random random, int numbers, int count) {
        Edges records = new Edges(count);
        while (records.size() < count) {
            long a = random.nextInt(4) == 0 ? 1 + numbers / 5L * random.nextInt(5) : 1L + random.nextInt(numbers);
            long b = 1L + random.nextInt(numbers);
            if (a != b) {
                records.add(Math.min(a, b), Math.max(a, b));
            }
        }
        return records;
    }
}
