package dev.tercet.fakes;

import dev.tercet.platform.Counters;
import dev.tercet.platform.HeapBudget;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node's computer: a disk, a clock, and at most one process at a time. Its faults are its methods. */
public final class Machine {
    /** The files, the ledger entries and the copy of the registry as they once were. */
    public static final class Backup {
        private final Drive drive;
        private final Bookie bookie;

        private final VoterDisk voterDisk;

        private Backup(Drive drive, Bookie bookie, VoterDisk voterDisk) {
            this.voterDisk = voterDisk;
            this.drive = drive;
            this.bookie = bookie;
        }
    }

    private final World world;
    private final String name;
    private final int site;
    private final DiskFaults diskFaults;
    private long memoryBytes = 256 << 20;
    private long heapBytes = 16L << 30;
    private int threads = 1;
    private long clockOffsetMillis;
    private long poweredSinceMillis;
    private int writesUntilPowerLoss;

    @SuppressWarnings("NullAway.Init")
    private Platform platform;

    private @Nullable String haltReason;

    final long[] bytesSent;
    Drive drive = new Drive();
    Bookie bookie = new Bookie();
    VoterDisk voterDisk = VoterDisk.EMPTY;
    // Like the platform, these two are set by the first boot.
    @SuppressWarnings("NullAway.Init")
    FakeScheduler process;

    @SuppressWarnings("NullAway.Init")
    FakeNetwork network;

    boolean runsBookie;
    int boots;
    boolean isolated;
    final List<Machine> lost = new ArrayList<>();

    /** A machine with power refuses connections when it has no process; one without says nothing. */
    boolean powered = true;

    Machine(World world, String name, int site) {
        this.world = world;
        this.name = name;
        this.site = site;
        this.diskFaults = new DiskFaults(this, world.loop);
        this.bytesSent = new long[world.topology().sites().size()];
    }

    public String name() {
        return name;
    }

    public int site() {
        return site;
    }

    /** The disk's faults, and its files as a test may read and change them behind the process's back. */
    public DiskFaults disk() {
        return diskFaults;
    }

    /** Starts a new process, with its bookie and its voter, on whatever the disk holds. Any old one is killed. */
    public Platform boot() {
        return boot(Tuning.SHIPPED);
    }

    public Platform boot(Tuning tuning) {
        kill();
        Optional<FakeScheduler> earlier = Optional.ofNullable(powered ? process : null);
        poweredSinceMillis = powered ? poweredSinceMillis : world.nowMillis();
        powered = true;
        boots++;
        haltReason = null;
        bookie.boot();
        diskFaults.forgetProcess();
        runsBookie = bookie.opensFor(world.seed + " " + name);
        Arrays.fill(bytesSent, 0);
        process = new FakeScheduler(world.loop, name, () -> world.nowMillis() + clockOffsetMillis, this::halt);
        earlier.ifPresent(process::keepClockOf);
        network = new FakeNetwork(world, this, process);
        platform = new Platform(
                process,
                process.root,
                network,
                world.ensemble.client(this, process),
                new FakeLedgers(world, this, process),
                new FakeDisk(this, process),
                threads,
                memoryBytes,
                new HeapBudget(heapBytes),
                this::bytesSentBySite,
                tuning,
                new Counters());
        return platform;
    }

    private Map<String, Long> bytesSentBySite() {
        Map<String, Long> bySite = new TreeMap<>();
        for (int to = 0; to < bytesSent.length; to++) {
            bySite.put(world.topology().siteName(to), bytesSent[to]);
        }
        return bySite;
    }

    /** The platform of the latest process. */
    public Platform platform() {
        return platform;
    }

    /** Starts a task and returns without running the world. */
    public <T> CompletableFuture<T> start(Supplier<T> task) {
        return process.root.async(task);
    }

    /** Runs the world until the task has ended, and returns what it returned or throws what it threw. */
    public <T> T call(Supplier<T> task) {
        return world.await(start(task));
    }

    public void run(Runnable task) {
        call(() -> {
            task.run();
            return null;
        });
    }

    public boolean isUp() {
        return process != null && process.isAlive();
    }

    /** The true time at which it last came back from a loss of power, or 0. */
    public long poweredSinceMillis() {
        return poweredSinceMillis;
    }

    /** Up, and not paused. */
    public boolean isRunning() {
        return isUp() && !process.isPaused();
    }

    /** Tells later whether the node has been running all the time since this call. */
    public BooleanSupplier watchRunning() {
        if (!isRunning()) {
            return () -> false;
        }
        FakeScheduler watched = process;
        int pauses = watched.pauses();
        return () -> watched.isAlive() && watched.pauses() == pauses;
    }

    /** As SIGKILL: peers see their connections break, and what was written stays written. */
    public void kill() {
        writesUntilPowerLoss = 0;
        if (isUp()) {
            network.resetConnections();
            process.kill();
        }
    }

    private void halt(String reason) {
        haltReason = reason;
        kill();
    }

    /** Why the latest process halted itself, if it did. A supervisor would start it again. */
    public Optional<String> haltReason() {
        return Optional.ofNullable(haltReason);
    }

    /** Peers hear nothing, and whatever was not synced may be lost or torn. */
    public void losePower() {
        writesUntilPowerLoss = 0;
        powered = false;
        if (isUp()) {
            process.kill();
        }
        drive.losePower(world.loop.random);
    }

    /** Cuts the power just before that many more changes to the disk, which may be in the middle of an offload. */
    public void losePowerAtWrite(int writes) {
        writesUntilPowerLoss = writes;
    }

    void beforeWrite() {
        if (writesUntilPowerLoss > 0 && --writesUntilPowerLoss == 0) {
            losePower();
        }
    }

    void opening(String path) {
        world.openListener.accept(this, path);
    }

    void deleted(String what) {
        world.deletionListener.accept(this, what);
    }

    public void pause() {
        process.pause();
    }

    public void resume() {
        process.resume();
    }

    /** Pulls the cable, until {@link #reconnect} or {@link World#heal()}. */
    public void isolate() {
        isolated = true;
    }

    /** Nothing gets from here to the other machine, until {@link #reconnect}. The way back stays as it is. */
    public void lose(Machine other) {
        lost.add(other);
    }

    public void reconnect() {
        lost.clear();
        isolated = false;
    }

    /** Steps the wall clock to that far ahead of true time. */
    public void setClockOffset(long millis) {
        clockOffsetMillis = millis;
    }

    /** Offloaded work takes that many times as long, until the next boot. */
    public void setSlowness(int factor) {
        if (process != null) {
            process.slowness = factor;
        }
    }

    /** Its processors seem busy for that share of their time, until the next boot. No work takes longer for that. */
    public void setProcessorLoad(double share) {
        if (process != null) {
            process.processorLoad = share;
        }
    }

    /** Takes effect at the next boot. */
    public void setMemoryBytes(long bytes) {
        memoryBytes = bytes;
    }

    /** The heap that the node is told it has, from the next boot. */
    public void setHeapBytes(long bytes) {
        heapBytes = bytes;
    }

    /** The threads that the node is told it has, from the next boot. It runs no faster for them. */
    public void setThreads(int count) {
        threads = count;
    }

    /** Leaves room for that many more bytes of files. The bookie refuses what would not fit either. */
    public void fillDisk(long freeBytes) {
        drive.capacityBytes = drive.usedBytes() + freeBytes;
    }

    public void freeDisk() {
        drive.capacityBytes = Drive.DEFAULT_CAPACITY_BYTES;
    }

    public long fileBytes() {
        return drive.usedBytes();
    }

    public long ledgerBytes() {
        return bookie.usedBytes();
    }

    public Backup backUp() {
        return new Backup(drive.copy(), bookie.copy(), voterDisk);
    }

    /** Kills the process and replaces the disk. The backup may be of another machine, even of another world. */
    public void rollBack(Backup backup) {
        kill();
        drive = backup.drive.copy();
        bookie = backup.bookie.copy();
        voterDisk = backup.voterDisk;
    }

    /** Kills both processes, and gives each machine the other's disk. */
    public void swapDisks(Machine other) {
        Backup own = backUp();
        rollBack(other.backUp());
        other.rollBack(own);
    }

    /** Kills the process and empties the disk. */
    public void wipe() {
        rollBack(new Backup(new Drive(), new Bookie(), VoterDisk.EMPTY));
    }

    /** Kills the process, flips bits in files or cuts them short, and damages some ledger entries. */
    public void corrupt() {
        kill();
        diskFaults.damageFiles();
        diskFaults.damageLedgers();
        // A voter that cannot load its newest state counts as empty.
        voterDisk = VoterDisk.EMPTY;
    }
}
