package dev.tercet.tally;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.HostedParts;
import dev.tercet.model.CreditRows;
import dev.tercet.model.Part;
import dev.tercet.model.RiceRows;
import dev.tercet.platform.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes the days that a tally takes over from a backup, beside its {@link FirstTally}. Calls block on the disks. */
public final class FirstDays {
    private static final int LOOSE_ROWS = 1 << 16;

    public interface Sink {
        void add(long number, long closed);
    }

    private final ClusterRecord record;
    private final Identity identity;
    private final List<Disk> disks;
    private final List<DayFile> files = new ArrayList<>();

    /** @param disks of some of the tally's replicas */
    public FirstDays(ClusterRecord record, Part part, List<Disk> disks) {
        this.record = record;
        this.identity = Identity.of(record, part, HostedParts.folder(HostedParts.TALLIES, part));
        this.disks = disks;
    }

    /** @param closings gives the tally's own numbers to the sink, in any order */
    public void add(long day, Consumer<Sink> closings) {
        long shardSeed = Table.shardSeed(identity);
        List<CreditRows> byShard = Stream.generate(() -> new CreditRows(LOOSE_ROWS))
                .limit(Table.SHARDS)
                .toList();
        closings.accept((number, closed) ->
                byShard.get(Table.shardOf(number, shardSeed)).add(number, closed, 0));
        for (int shard = 0; shard < Table.SHARDS; shard++) {
            RiceRows.Writer sorted = new RiceRows.Writer(0);
            byShard.get(shard).drain(sorted);
            byte[] rows = sorted.finish().toArray();
            if (rows.length > 0) {
                DayFile file = DayFile.of(day, shard, rows);
                disks.forEach(disk -> file.write(disk, identity, rows));
                files.add(file);
            }
        }
    }

    public void finish() {
        long began = record.daysBegin().orElseThrow();
        files.sort(Comparator.comparingInt(DayFile::shard).thenComparingLong(DayFile::day));
        if (record.settings().epochAt(began) < record.firstEpoch()) {
            DayList list = new DayList(0, record.firstEpoch(), files).from(began);
            disks.forEach(disk -> list.write(disk, identity));
        }
    }
}
