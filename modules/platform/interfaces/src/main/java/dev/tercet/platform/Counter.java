package dev.tercet.platform;

/** The catalogue of corrective acts: whatever a node does to get round a fault or an overload is counted. */
public enum Counter {
    // Membership and clocks.
    PART_RESTARTS("Graphs and tallies that failed and were started again"),
    SITE_LEADER_FAILOVERS("Times that this node took over the gossip with other sites from one that fell silent"),
    PUBLISHER_FAILOVERS("Times that this node took over publishing T from a more central site"),
    REPLICA_MOVES("Replicas that this node dropped from the layout, because their successors were complete"),
    TRIPLE_SWITCHES("Times that this node gave triples to their new owners, in a change of plan"),
    TRANSFER_PAUSES("Times that this node paused a change of plan, because T was late or a disk was nearly full"),
    DEAD_NODE_REPLACEMENTS("Neighbours that this node gave up, so that their replicas are made again elsewhere"),
    CLOCK_STEPS("Steps of the agreed time, after most clocks had jumped"),
    EXPIRY_PACE_CHANGES("Times that this node changed how fast expired edges leave, to match how many were due"),
    LEAPS_HELD("Leaps of the time at which this node found T waiting for an operator, because retention was on"),
    CLOCK_REFUSALS("Attempts to stamp a batch that were refused because the time was in doubt"),

    // Links and feeds.
    SLOW_LINKS("Times that a link to another site was found too slow, and avoided"),
    FAILED_LINK_PROBES("Probes which showed that an avoided link was still too slow"),
    CRAWLS("Times that this node's machine ran far later than its neighbours, so that they took its lanes and feeds"),
    FEED_REROUTES("Times that a feed moved to another node or route"),
    LOCAL_COPY_FAILURES("Times that this site's copy of a lane could not be read, so the edges were fetched again"),
    DETOURED_CALLS("Calls that went through a third site, because the direct link was down or slow"),
    TUNNEL_RESENDS("Frames that were late on one connection between sites, and were sent again on another"),
    RELAYED_PATHS("Times that a peer could not be reached directly, and a relay took over"),

    // Logs.
    SEGMENT_REPAIRS("Segments of a log that were copied to a new ledger because one copy was lost or damaged"),
    BOOKIE_FAILOVERS("Times that a log moved to other bookies, because its own were slow, failed or restarted"),
    LEDGER_READ_RETRIES("Reads of a ledger that failed or were slow, and were tried again"),

    // Ingest.
    ADMISSION_NORMAL("Times that admission returned to its normal state"),
    ADMISSION_SHEDDING("Times that admission began to shed load"),
    ADMISSION_FAILOVER("Times that admission began to allow for a failover"),
    ADMISSION_OUTAGE("Times that admission began to allow for an outage"),
    ADMISSION_CATCHING_UP("Times that admission began to allow for T catching up"),
    BACKLOG_REFUSALS("Batches refused because counting was too far behind"),
    COST_REFUSALS("Batches refused because counting one would have held T back"),
    CAPACITY_REFUSALS("Batches refused for lack of memory, disk, buffer space, bandwidth or a second site"),
    NOT_READY_REFUSALS("Batches refused because their lane had no leader, or its leader could not stamp them"),
    BATCH_RETRIES("Attempts that were repeated because a lane's leader was missing or silent"),
    RECEIPT_GAPS("Stretches of a lane's receipts that were lost at both sites, and were skipped"),
    DOUBTFUL_LANE_ENDS("Takeovers that found a copy of a lane spoilt, and had to believe the restarted rest"),
    LANE_TAKEOVERS("Times that this node became the leader of a lane"),

    // Disks and repair.
    FILES_SET_ASIDE("Files that were moved to set-aside/, because their label was damaged or named another file"),
    DISK_RETRIES("Disk calls that were repeated after an I/O error"),
    BAD_SECTOR_READS("Reads of a sector that stayed unreadable, and was treated as damage"),
    STORAGE_RESTARTS("Times that the voter or the bookie failed and was started again"),
    DAMAGED_VOTER_STARTS("Times that the voter could not load its newest state, and counted as empty"),
    BOOKIE_FOLDERS_SET_ASIDE("Times that the bookie's files were too damaged to open, and it started empty"),
    LOG_FILES_REPAIRED("Damaged files of change logs that were rewritten with patches from other copies"),
    SHARD_REWRITES("Shard files that were merged with their changes into new ones"),
    SHARD_PACKINGS("Times that a shard's changes were packed, to free memory or to be saved"),
    LAYER_LOADS("Shards that were loaded with a saved layer, which spares a replay"),
    LAYER_MISFITS("Saved layers that were intact but did not fit the change log, which was replayed instead"),
    SHARD_REWINDS("Times that a replica undid epochs in memory, to compute them again"),
    SHARD_COPIES("Shard files that were copied from another replica"),
    SHARD_TAKES("Shard files that a storing replica took from the hot one at its site, instead of rewriting its own"),
    LAYER_TAKES("Saved layers that a storing replica took from the hot one at its site"),
    SHARD_SALVAGES("Damaged shard files that were mended with the entries of a file from another epoch"),
    PAGE_REPAIRS("Damaged shard files that were mended with pages of an identical file"),

    // The graph's leaders.
    GRAPH_LEADER_STARTS("Times that a replica of the graph began to lead, or went on with other team mates"),
    GRAPH_RACES("Times that a replica of the graph began to compute beside its twin"),
    GRAPH_RACES_LOST("Times that a leader fell so far behind its twin that it copied the twin's epochs instead"),
    GRAPH_LETTERS_COMPARED("Messages that came from both leaders of a part, and were compared"),
    GRAPH_HINTS("Times that a team mate told a leader which rows to read before their epoch"),
    GRAPH_LAGS("Times that a leader sent its site's tallies to another site, which was much faster"),
    SLOW_NODE_HANDOVERS("Times that this node gave its work to its neighbours, because it was much slower"),
    GRAPH_STANDBYS("Times that a replica left the computing to its duty's home site"),
    GRAPH_TRIALS(
            "Times that a site which stood by computed for a while, to see whether it would outrun its busy home site"),
    GRAPH_TRACED_EPOCHS("Epochs whose changes a replica that stood by made from the home site's sketch"),
    GRAPH_TRACE_FAILURES("Times that such a replica lacked something for that, and copied whole changes for a moment"),
    GRAPH_SAMPLES("Times that a replica's site, which stood by, computed an epoch to check the home site"),
    GRAPH_WAKINGS("Times that a replica of the graph that only stored began to load its shards"),
    HUB_CHANGES("Epochs in which a leader found a new hub, sliced its row, or joined it again"),
    GRAPH_REWINDS("Times that a leader went back to an earlier epoch, for a team mate that was behind"),

    // Tallies and queries.
    QUERY_FAILOVERS("Calls to a further replica, because the one asked before had failed or was slow"),
    QUERY_QUORUM_TIMEOUTS("Queries that failed because no majority of sites could confirm the watermark"),
    READS_GIVEN_UP("Reads that were given up because their callers could not have waited any longer"),
    GRAPH_READS_REFUSED("Reads of the graph that were refused because too many were under way"),
    TALLY_QUERIES_REFUSED("Queries that a tally refused because too many were waiting"),
    TALLY_CATCH_UPS("Times that a tally caught up from another replica's log, because its next credits were gone"),
    TALLY_TAKES("Times that a site's second tally took epochs from the first, instead of adding up their credits"),
    TALLY_SPILLS("Blocks of a tally that went to scratch files, because the tallies had used their share of memory"),
    TALLY_RELOADS("Tallies that were loaded again, because a scratch file came back damaged"),
    TALLY_FULL_DISK_WAITS("Writes that a tally put off because the disk was full"),
    TALLY_FILE_REPAIRS("Damaged snapshots and log files of tallies that were written again"),
    TALLY_HISTORY_FETCHES("Pieces of the global history that were fetched from another tally"),
    TALLY_DAY_FETCHES("Times that a tally completed its days from other replicas, after a copy or damage"),
    TALLY_DAYS_LOST("Times that all replicas of a tally had lost a day, so that surges now reach less far back"),
    TALLY_REBUILDS("Tallies whose files were too damaged to load, and were set aside"),
    TALLY_COPIES("Tallies that were too far behind to catch up, and were copied from their other replicas"),
    TALLY_DISPUTES("Times that this node found that tallies disagree"),

    // Alerts.
    ALERT_SCAN_RETRIES("Scans for rings that failed, and were tried again"),
    ALERT_SCAN_GAPS(
            "Stretches of time that were not scanned for rings, because their history was about to go or cost too much"),
    LATE_ALERT_SCAN_CHECKS("Checks which found the scans for rings more than two minutes behind T"),
    ALERT_SCANS_CUT_SHORT("Scans for rings that left out some suspects or edges, because they cost too much"),
    ALERT_SCAN_TAKEOVERS("Times that this node took over the scans for rings, because they stood still"),
    ALERT_PAGES_FETCHED("Pages of alerts that this node lacked or found damaged, and fetched from another"),
    INTERRUPTED_ERASURES("Erasures that a lane had saved, but that the node which took them did not finish in time"),
    OVERDUE_ERASURE_CHECKS("Checks which found that an erasure was not known to have left the disks within erasure_s"),
    WEBHOOK_RETRIES("Attempts to deliver an alert to the webhook that failed, and will be repeated"),
    ;

    private final String description;

    Counter(String description) {
        this.description = description;
    }

    public String description() {
        return description;
    }
}
