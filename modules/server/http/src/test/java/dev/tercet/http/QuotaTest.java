package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.HeapBudget.Use;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Quotas of bytes, while counting has used up the heap that they share. */
class QuotaTest {
    private static final long MB = 1 << 20;

    private final HeapBudget heap = new HeapBudget(1024 * MB);

    @ParameterizedTest
    @CsvSource({"BATCHES, 256, 128", "ANSWERS, 128, 64"})
    void oneTokenGetsOnlyHalfOfWhatIsKept(Use use, long quotaMb, long keptMb) {
        Quota quota = new Quota("things", quotaMb * MB, heap, use);
        heap.take(Use.COUNTING, heap.heapBytes());

        quota.take("greedy", keptMb / 2 * MB);

        assertThatThrownBy(() -> quota.take("greedy", MB)).hasMessageContaining("no room");
        quota.take("other", keptMb / 2 * MB);
    }

    @Test
    void aTokenThatIsBeyondItsShrunkenHalfCanStillGiveBack() {
        Quota quota = new Quota("batches", 256 * MB, heap, Use.BATCHES);
        Quota.Share first = quota.take("early", 16 * MB);
        Quota.Share second = quota.take("early", 112 * MB);
        heap.take(Use.COUNTING, heap.heapBytes());

        first.close();
        second.close();

        assertThat(quota.fullness()).isZero();
    }

    @Test
    void aScrapeStillCutsOffTheOldestReplyToAStranger() {
        RepliesToStrangers strangers = new RepliesToStrangers(new Quota("replies", 128 * MB, heap, Use.ANSWERS));
        heap.take(Use.COUNTING, heap.heapBytes());
        List<String> cutOff = new ArrayList<>();

        strangers.begin("slow", 32 * MB, () -> cutOff.add("slow"));
        strangers.begin("monitor", MB, () -> cutOff.add("monitor"));

        assertThat(cutOff).containsExactly("slow");
    }
}
