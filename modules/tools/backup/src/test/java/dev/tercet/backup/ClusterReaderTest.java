package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.model.Numbers;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a stand-in for a cluster of empty parts, whose cursors are T_PART, or T_PART_LISTED during a move. */
class ClusterReaderTest {
    private static final int PARTS = 320;

    private long watermark;
    private int pages;

    @Test
    void aReadingEndsAlthoughEachMoveTakesMorePagesThanARoundHas(@TempDir Path scratch) {
        Answers cluster = (Answers) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Answers.class},
                (_, method, arguments) -> method.getName().equals("count")
                        ? new Answers.Count(++watermark, 0, 0)
                        : page((String) arguments[2], ((Moment) arguments[3]).at()));
        new ClusterReader(cluster, 1, new Progress()).edgesInto((_, _) -> {}, new Answers.Count(0, 0, 0), scratch);
        assertThat(watermark).isPositive();
    }

    @Test
    void anEdgeHasTheDateOfItsLastArrivalAlthoughItsEarlierOnesHaveFadedMeanwhile(@TempDir Path scratch) {
        long day = 86_400_000;
        long today = 21_000 * day;
        long minute = today - 2 * day + 60_000;
        long[][] rows = {
            {1, Numbers.MAX, minute},
            {1, Numbers.MAX, today - 2 * day},
            {1, Numbers.MAX, today - 5 * day},
            {1, 2, today - 91 * day},
            {1, 3, minute},
            {1, 3, today - 2 * day},
            {Numbers.MAX - 1, Numbers.MAX, today + 60_000}
        };
        Answers cluster = (Answers) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Answers.class},
                (_, _, _) -> new Answers.ExportPage(today, ExportTable.DATED_EDGES, rows, null));
        List<long[]> edges = new ArrayList<>();
        new ClusterReader(cluster, 9, new Progress())
                .datedEdgesInto(edges::add, new Answers.Count(today, 0, 3), scratch);

        assertThat(edges).containsExactly(new long[] {1, 2, 0}, rows[2], rows[6]);
    }

    private Answers.ExportPage page(String cursor, long at) {
        assertThat(++pages).as("pages").isLessThan(10 * PARTS);
        String[] fields = cursor.replace("0/1", "0_0").split("_", -1);
        long stamp = Long.parseLong(fields[0]);
        int part = Integer.parseInt(fields[1]);
        String next;
        if (fields.length == 3) {
            int listed = Integer.parseInt(fields[2]) + 1;
            next = stamp + "_" + part + (listed < part ? "_" + listed : "");
        } else if (at > stamp) {
            next = at + "_" + part + "_0";
        } else {
            next = part + 1 == PARTS ? null : stamp + "_" + (part + 1);
        }
        return new Answers.ExportPage(at, List.of("a", "b"), new long[0][], next);
    }
}
