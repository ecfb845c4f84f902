package dev.tercet.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CreditSumsTest {
    private static final long MULTIPLIER = Samples.ONE_SHARD.multiplier();

    @Test
    void aSubscriberMayGainMoreTrianglesThanACellHolds() {
        CreditSums sums = new CreditSums(MULTIPLIER, 1_000);
        for (int edge = 0; edge < 300; edge++) {
            sums.addContacts(7, 1);
            sums.addClosed(7, 1 << 30);
            sums.addTriangles(1 << 30);
        }
        assertThat(new Counts().add(sums.toCredits(1), 1).byName())
                .containsEntry("triangles", 300L << 30)
                .containsEntry("triangles of 7", 300L << 30)
                .containsEntry("contacts of 7", 300L);
    }

    @Test
    void manySmallCreditsOverflowNoCell() {
        CreditSums sums = new CreditSums(MULTIPLIER, 1_000);
        LongList apexes = new LongList();
        apexes.add(8);
        sums.expect(100);
        for (int count = 1; count <= 20_000; count++) {
            sums.addClosed(7, count);
            sums.addClosed(apexes);
        }

        assertThat(new Counts().add(sums.toCredits(1), 1).byName())
                .containsEntry("triangles of 7", 20_000L * 20_001 / 2)
                .containsEntry("triangles of 8", 20_000L);
    }

    @Test
    void aSmallTableGivesTheSameBytesAsALargeOne() {
        CreditCodec codec = new CreditCodec(Samples.HOMES, 7, 3);
        Credits cramped = departures(500);
        Credits roomy = departures(1 << 20);
        assertThat(rowsOf(cramped)).isLessThan(60_000);
        assertThat(rowsOf(roomy)).isGreaterThan(150_000);
        assertThat(sums(codec, cramped)).containsExactlyElementsOf(sums(codec, roomy));
    }

    private static List<byte[]> sums(CreditCodec codec, Credits departures) {
        return codec.split(Credits.NONE, departures).stream()
                .map(share -> codec.sum(List.of(share)))
                .toList();
    }

    private static int rowsOf(Credits credits) {
        int[] rows = {0};
        credits.forEach((_, _, _) -> rows[0]++);
        return rows[0];
    }

    private static Credits departures(int mostLooseRows) {
        Random random = new Random(1);
        CreditSums sums = new CreditSums(MULTIPLIER, mostLooseRows);
        for (int i = 0; i < 100_000; i++) {
            sums.addClosed(47_000_000_000L + random.nextInt(50_000), 1);
            sums.addContacts(47_000_000_000L + random.nextInt(50_000), 1);
        }
        return sums.toCredits(-1);
    }
}
