package dev.tercet.workload;

import dev.tercet.client.NodeClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * One run of the load driver. Drivers on several machines make one run together if they differ only in their sites.
 *
 * @param sites the ones that this driver feeds
 * @param fromRecord a position in the stream of all sites, as is {@code untilRecord}
 * @param recordsPerS over all sites, driven here or not; 0 for as fast as the cluster takes them
 * @param patience how long a batch is retried, and the last answer is waited for
 * @param producers how many names each site sends under
 * @param pressure only matters without a rate
 */
public record Load(
        Spec spec,
        List<Integer> sites,
        long fromRecord,
        long untilRecord,
        long recordsPerS,
        long startMs,
        Duration patience,
        int producers,
        int analysts,
        boolean surges,
        boolean rings,
        Pressure pressure) {
    /** Enough to use all the lanes of a site. */
    public static final int USUAL_PRODUCERS = 64;

    /**
     * How hard and how long a load without a rate presses.
     *
     * @param offeredPerS the records in all attempts of a second, repeated ones included, over all sites; 0 for as many
     *     as the cluster takes
     * @param forMs later than this after the start, no batch is begun, and none that was refused is sent again
     */
    public record Pressure(long offeredPerS, long forMs) {
        public static final Pressure USUAL = new Pressure(0, Long.MAX_VALUE);
    }

    /** @param slowestAckMs since the last report */
    public record Progress(
            long elapsedMs, long savedRecords, long refusals, long slowestAckMs, long watermark, long triangles) {}

    /** Returns when every batch is settled and counted, or patience has run out. Progress is reported each second. */
    public History drive(List<NodeClient> nodes, Path historyFile, Consumer<Progress> progress)
            throws IOException, InterruptedException {
        try (Recorder recorder =
                new Recorder(historyFile, new History.Run(History.VERSION, spec, startMs, recordsPerS))) {
            new Driver(this, nodes, recorder, progress).run();
        }
        return History.read(historyFile);
    }
}
