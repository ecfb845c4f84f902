package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Answers;
import dev.tercet.api.Moment;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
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
