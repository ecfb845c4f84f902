package dev.tercet.fakes;

import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * What can go wrong with one machine's disk while its process runs or not: passing errors, slow syncs, and damage that
 * nobody is told about. Errors and slowness outlast a restart, and end with {@link #heal}.
 */
public final class DiskFaults {
    private final Machine machine;
    private final Loop loop;
    /** Those of the latest process. */
    final Set<FakeScratch> scratches = new LinkedHashSet<>();

    private Set<DiskOperation> failing = Set.of();
    private int failingPercent;
    private long errors;
    private long reads;
    private long syncMillis;
    private long journalSyncMillis;
    private long syncsEndMicros;

    DiskFaults(Machine machine, Loop loop) {
        this.machine = machine;
        this.loop = loop;
    }

    /** That many calls in a hundred fail with a DiskError, the bookie's too. With no operations named, all kinds do. */
    public void fail(int percent, DiskOperation... operations) {
        failing = operations.length == 0 ? EnumSet.allOf(DiskOperation.class) : EnumSet.copyOf(List.of(operations));
        failingPercent = percent;
    }

    /** Every sync, the bookie's too, takes up to that long. Other tasks run meanwhile. */
    public void slowSyncs(long maxMillis) {
        syncMillis = maxMillis;
        journalSyncMillis = maxMillis;
    }

    /** Like {@link #slowSyncs}, but spares the bookie, so that the files fall far behind what is acknowledged. */
    public void slowFileSyncs(long maxMillis) {
        syncMillis = maxMillis;
    }

    /** Ends the errors and the slowness. Damage stays, and a sync that has begun takes its time. */
    public void heal() {
        failing = Set.of();
        slowSyncs(0);
    }

    /** How long the syncs of files that have begun will still take. */
    public long syncingMillis() {
        return Math.max(0, syncsEndMicros - loop.nowMicros()) / 1_000;
    }

    /** How many calls have been made to fail so far. */
    public long errors() {
        return errors;
    }

    /** How many reads there have been so far. They take no time here, so this is what shows a cache that is too small. */
    public long reads() {
        return reads;
    }

    /** The paths of all files, sorted. */
    public List<String> files() {
        return machine.drive.paths();
    }

    public byte[] read(String path) {
        Content content = machine.drive.existing(path);
        return content.read(0, content.size());
    }

    /** Creates the file or replaces its bytes. */
    public void write(String path, byte[] bytes) {
        Content content = machine.drive.open(path);
        content.truncate(0);
        content.append(bytes, 0, bytes.length);
        content.sync();
    }

    /** Writes the file's cached bytes to the device unasked, as the operating system may at any time. */
    public void writeBack(String path) {
        machine.drive.existing(path).sync();
    }

    public void delete(String path) {
        machine.drive.delete(path);
    }

    public void flipBit(String path, int offset) {
        machine.drive.existing(path).flipBit(offset, loop.random.nextInt(8));
    }

    /** As {@link #flipBit}, but reads see the old byte until the process asks to read the file from the device. */
    public void flipBitBehindCache(String path, int offset) {
        machine.drive.existing(path).flipBitBehindCache(offset, loop.random.nextInt(8));
    }

    /** Reads that include this byte of the file fail, until the file is cut off before it or replaced. */
    public void spoilSector(String path, int offset) {
        machine.drive.existing(path).unreadableOffset = offset;
    }

    public void cutShort(String path, int size) {
        machine.drive.existing(path).cutShort(size);
    }

    /** Flips bits in some files or cuts them short. At least one file is damaged. */
    public void damageFiles() {
        machine.drive.damage(loop.random);
    }

    /** Flips a bit in each of the process's scratch files, and returns how many there are. */
    public int damageScratchFiles() {
        scratches.forEach(scratch -> scratch.flipBit(loop.random));
        return scratches.size();
    }

    /** About one ledger entry in eight fails its checksum from now on. */
    public void damageLedgers() {
        damageLedgers(_ -> loop.oneIn(8));
    }

    /** In every ledger, the entries with these numbers fail their checksums from now on. */
    public void damageLedgers(LongPredicate entries) {
        machine.bookie.damage((entry, _) -> entries.test(entry));
    }

    /** The same for the entries that are larger than this. */
    public void damageLedgerEntriesOver(int bytes) {
        machine.bookie.damage((_, content) -> content.length > bytes);
    }

    boolean fails(DiskOperation operation) {
        boolean fails = failing.contains(operation) && loop.random.nextInt(100) < failingPercent;
        errors += fails ? 1 : 0;
        reads += operation == DiskOperation.READ ? 1 : 0;
        return fails;
    }

    void forgetProcess() {
        scratches.clear();
        syncsEndMicros = 0;
    }

    long nextSyncMicros() {
        long micros = microsUpTo(syncMillis);
        syncsEndMicros = Math.max(syncsEndMicros, loop.nowMicros() + micros);
        return micros;
    }

    long nextJournalSyncMicros() {
        return microsUpTo(journalSyncMillis);
    }

    private long microsUpTo(long maxMillis) {
        return maxMillis == 0 ? 0 : loop.random.nextLong(500 * maxMillis, 1000 * maxMillis);
    }
}
