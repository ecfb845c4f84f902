package dev.tercet.simulation;

import java.util.Collections;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One stretch of a run. Each begins with a whole cluster, and leaves a good copy of every record. */
enum Act {
    /** Any one node stops, and may come back with a bad disk. */
    NODE_FAULT(4),
    LINK_FAULT(2),
    CLOCK_FAULT(1),
    /** A site is cut off, or two of five are. */
    CUT(2),
    /** Faults of every kind overlap. */
    STORM(8),
    /** All of one site's nodes come back with bad disks, and nobody retires it. */
    SITE_DISKS(1),
    /** A site is down for long enough that logs roll and pile up, and fails again as it replays. */
    OUTAGE(1),
    /** A new plan, mostly with a node more or less, and perhaps in a storm. */
    REPLAN(2),
    /** A site is lost and retired. It may reappear, and may be restored. */
    RETIRE(3),
    /** One node loses some of its peers, perhaps in a storm. It is not drawn, but ends every other run. */
    PARTIAL_PARTITION(0),
    /** Once the cluster has settled, only its storing graphs are left. It is not drawn, but ends one run in 31. */
    LOSS_OF_HOT_REPLICAS(0),
    /** A node hands its work over and stops, and then one is slow. It is not drawn, but ends one run in 31. */
    UNFIT_NODES(0),

    /** Disk calls fail for a while, perhaps on every machine. Then the power may fail, or a site be destroyed. */
    IO_ERRORS(Family.COMBINED, 3),
    /** All power fails, perhaps during a split, and one site comes back with empty, old or damaged disks. */
    BAD_DISKS_AT_A_COLD_START(Family.COMBINED, 3),
    /** One site's files and ledgers are damaged while it runs. Once status says redundant, another is destroyed. */
    DAMAGE_THEN_LOSS(Family.COMBINED, 2),
    /** All replicas at one site are damaged, in different places, and another site is destroyed at once. */
    DAMAGE_IN_EVERY_REPLICA(Family.COMBINED, 2),
    /** Every site loses records and ledger entries that the others keep. Then all restart, move, or meet a storm. */
    DAMAGE_AT_EVERY_SITE(Family.COMBINED, 2),
    /** An old backup is copied over the files of one site, while it runs or before a cold start. */
    OLD_FILES_AMONG_NEW(Family.COMBINED, 2),
    /** A node starts on the disk of another node or cluster, perhaps damaged, and perhaps at a cold start. */
    WRONG_DISK(Family.COMBINED, 3),
    /** A minority of sites agree on a wrong time while the sites are split, and nodes may restart. */
    WRONG_CLOCKS_IN_A_SPLIT(Family.COMBINED, 3),
    /** A storm that includes the faults of running disks, during a repair or a move. */
    STORM_DURING_REPAIR(Family.COMBINED, 4),
    /** All power fails and a site is destroyed at the instant when some node deletes something. */
    LOSS_AT_A_DELETION(Family.COMBINED, 2),

    /** Nodes are added or removed, one change after another, and nothing fails. */
    RESIZE(Family.MOVES, 2),
    /** A node never returns. Its replicas must be replaced with no operator, and then a site is destroyed. */
    DEAD_NODE(Family.MOVES, 2),
    /** While replicas move, the nodes change again, or one of them dies, or a site is retired. */
    SECOND_CHANGE(Family.MOVES, 3),
    /** Nodes crash, or their disks fail or fill up, just as they rewrite or copy a shard. */
    FAULTS_IN_MID_WRITE(Family.MOVES, 3),
    /** The nodes of one or two sites stop and return so fast that each handover of a part cuts into the last. */
    HANDOVERS(Family.MOVES, 3),

    /** Triples go to other duties, and nothing fails. */
    NEW_TRIPLES(Family.PLANS, 1),
    /** A storm begins at some stage of such a change. */
    NEW_TRIPLES_IN_A_STORM(Family.PLANS, 4),
    /** At some stage of it, the triples or the nodes change again, or leaders hand over, or a site is retired. */
    NEW_TRIPLES_AND_MORE(Family.PLANS, 4),

    /** An operator tries to change every setting, and some nodes restart, so that they would take a new value first. */
    NEW_SETTINGS(Family.UPKEEP, 1),
    /** Bits flip again and again in what the tallies have spilled, on some nodes or on all. */
    DAMAGED_SCRATCH_FILES(Family.UPKEEP, 1),
    /** All power fails, and no replica has an intact file of some shards, so one must be salvaged from two. */
    SALVAGED_SHARDS(Family.UPKEEP, 1),

    /** The last site, which has no region, is added, perhaps in a storm. */
    NEW_SITE(Family.SITES, 1),
    /** A whole region goes to another site, and nothing fails. */
    REGION_MOVES(Family.REGIONS, 1),
    /** While it does, a storm begins, or the sites are split. */
    REGION_MOVES_IN_A_STORM(Family.REGIONS, 2),
    /** Or regions, triples or nodes change again, or leaders hand over, or a site is retired. */
    REGION_MOVES_AND_MORE(Family.REGIONS, 3),
    /** A region takes minutes to move, perhaps to one site and then another, and a node stops midway. */
    SLOW_MOVE_AND_A_FAULT(Family.SLOW_MOVES, 2),
    /** Its old home is destroyed midway, and retired. */
    SLOW_MOVE_AND_A_LOSS(Family.SLOW_MOVES, 1),

    /** A site loses power and returns. As soon as T is fresh, any one node stops. */
    DEATH_AFTER_A_RETURN(Family.RETURNS, 1);

    final Family family;
    private final int weight;

    Act(int weight) {
        this(Family.BASIC, weight);
    }

    Act(Family family, int weight) {
        this.family = family;
        this.weight = weight;
    }

    static Act draw(RandomGenerator random, Family family) {
        return Shapes.pick(
                random,
                Stream.of(values())
                        .filter(act -> act.family == family)
                        .flatMap(act -> Collections.nCopies(act.weight, act).stream())
                        .toList());
    }
}
