package dev.tercet.simulation;

import dev.tercet.model.Build;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The kinds of run. Each has a range of seeds of its own, so that a new kind leaves the runs of the others as they are. */
enum Family {
    /** Faults that destroy at most one copy of anything, with the shipped tuning. */
    BASIC(0, 2_048, 6),
    /** Two or three faults of disks, voters and clocks at once. Every other seed draws its tuning. */
    COMBINED(1_000_000, 768, 4),
    /** The basic faults, with a tuning that is drawn from the seed. */
    TUNED(2_000_000, 256, 2),
    /** Faults during rewrites, moves and handovers. Every other seed draws its tuning. */
    MOVES(3_000_000, 256, 2),
    /** Retention and erasures, under the faults of the other families. Two seeds in three draw their tuning. */
    FORGETTING(4_000_000, 192, 2),
    /** Triples change their owners, among other faults and changes. Every other seed draws its tuning. */
    PLANS(5_000_000, 96, 2),

    /** A site is added, and then meets the basic faults. Every other seed draws its tuning. */
    SITES(6_000_000, 64, 1),
    /** Settings change, and scratch files and shard files are damaged, with a cramped tuning. In every other seed edges leave. */
    UPKEEP(9_000_000, 88, 1),
    /** Regions move, among other faults and changes. Some seeds add a site, and some let edges leave. */
    REGIONS(11_000_000, 64, 2),
    /** A duty of eight parts or more takes minutes to move, and T must stay fresh through a fault meanwhile. */
    SLOW_MOVES(12_000_000, 16, 1),
    /** The scans run, analysts write notes and verdicts, and contacts and exports are read, under the faults of other families. */
    REVIEWS(13_000_000, 64, 1),
    /** T must stay fresh through a second fault that comes before the cluster is whole again. */
    RETURNS(14_000_000, 32, 1);

    /** From this far into a family's range, its seeds also raise the format, from the one before the last release's. */
    private static final long FIRST_UPGRADE = 900_000;

    /** From this far, they raise it from the last release's. */
    private static final long FIRST_SHORT_UPGRADE = 950_000;

    private final long firstSeed;
    private final int defaultSeeds;
    private final int quickSeeds;

    Family(long firstSeed, int defaultSeeds, int quickSeeds) {
        this.firstSeed = firstSeed;
        this.defaultSeeds = defaultSeeds;
        this.quickSeeds = quickSeeds;
    }

    /** The seeds that the tests run, which are the same on every machine. */
    LongStream seeds(boolean quick) {
        return LongStream.range(firstSeed, firstSeed + (quick ? quickSeeds : defaultSeeds));
    }

    /** The further seeds that the tests run. Most are where stored bytes change: in rewrites, departures and alerts. */
    LongStream upgradeSeeds(boolean quick) {
        int count = switch (this) {
            case BASIC, FORGETTING -> 16;
            case COMBINED -> 12;
            case MOVES, REVIEWS -> 8;
            case TUNED, UPKEEP -> 4;
            case SLOW_MOVES -> 0;
            default -> 2;
        };
        int taken = quick ? count / 16 : count;
        return LongStream.concat(
                        LongStream.range(FIRST_UPGRADE, FIRST_UPGRADE + taken),
                        LongStream.range(FIRST_SHORT_UPGRADE, FIRST_SHORT_UPGRADE + taken / 2))
                .map(offset -> firstSeed + offset);
    }

    static boolean upgrades(long seed) {
        return seed - of(seed).firstSeed >= FIRST_UPGRADE;
    }

    /** The format in which a seed that {@link #upgrades} founds its cluster. */
    static int firstFormat(long seed) {
        return Build.FORMAT - (seed - of(seed).firstSeed >= FIRST_SHORT_UPGRADE ? 1 : 2);
    }

    static Family of(long seed) {
        return Stream.of(values()).filter(family -> seed >= family.firstSeed).reduce(BASIC, (_, later) -> later);
    }
}
