package dev.tercet.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyOrderTest {
    @Property(tries = 200, seed = "1")
    void wordsAreSortedStablyHoweverManyLieFarFromTheRest(@ForAll long seed) {
        Random random = new Random(seed);
        int lowBits = random.nextBoolean() ? 14 : 32;
        int size = random.nextInt(3_000);
        int farPercent = random.nextInt(4) * random.nextInt(34);
        long usual = random.nextLong();
        int spreadBits = 1 + random.nextInt(52);
        long[] words = LongStream.generate(() -> random.nextInt(100) < farPercent
                        ? random.nextLong()
                        : usual + random.nextLong(1L << spreadBits))
                .limit(size + 3)
                .toArray();
        long[] expected = Arrays.stream(words, 0, size)
                .boxed()
                .sorted(Comparator.comparingLong(word -> word >>> lowBits))
                .mapToLong(word -> word)
                .toArray();

        assertThat(Arrays.copyOf(KeyOrder.sortAbove(words, size, lowBits), size))
                .isEqualTo(expected);
    }
}
