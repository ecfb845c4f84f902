# Scrubbing and repair

*This page describes the first-seen logs, which have been removed. [Replicas](replicas.md) and [the tally](tally.md) describe today's repair.*

**Problem.** The first-seen logs are the only lasting copy of the edges. Nothing read them while a node ran, and [one bad record cost a whole log](bugs/one-bad-record-cost-a-whole-log.md).

## Repair

| Option | Cost of one flipped bit | Why not |
|---|---|---|
| Set the log aside, and copy another | The whole log crosses the network, and the slice restarts | Fails when no single replica is whole |
| Cut the log at the damage, and deduplicate again from there | Half the log on average, and a restart | The rest of the old log must serve as a source meanwhile |
| Correct the bit from its CRC | Nothing | Mends one bit only, and takes about 0.2% of larger damage to a 1 MB record for one bit |
| **Treat it as a gap, and fill that** | One epoch crosses the network, and one file of at most about 64 MB is rewritten | Chosen |

Gaps work because a log is a function of the records: every holder of a class keeps the same edges in the same epoch. Three things follow.

- **Each record names the range of epochs that it covers**, for 8 more bytes. An intact record is then true by itself. A scan can skip damage byte by byte and trust what it finds behind it,
  a lost file is just a long gap, and a repair that gets only some epochs can keep them. A torn write needs no rule of its own, so nothing is truncated on opening.
- **A patch may come from anywhere**: the node's memory, the other replica, files that either has set aside, holders at other sites however they are split, and other generations.
  Each class may come from a different site.
- **The lanes are the last resort**, for epochs that they still hold. They have repeats, and the graph does not know when it first saw an edge, so this searches the log before the gap.
  A replica reports itself durable only up to its first gap, so the lanes are not trimmed while a site has no intact replica.

The slice counts on meanwhile. Readers that meet a gap turn to the other replica, and the slice's own reload waits.

**A wrong guess.** The first version took the label at the start of a file as given. One bad sector there hid all 64 MB behind it, so damage to other copies could then stop a recount
although every record existed. Four of 90 simulated runs with heavy damage at every site stalled that way. Record checksums are now salted with the cluster and the part, so records can be recognised in a file without a label.

**Not done.** Two copies of one record that are damaged in different bytes are not combined.

## Scrubbing

One `Scrubber` for each node runs a check for whatever registers with it, and knows no format. Routine checks share 16 MB/s. Each rests nine times as long as it takes alone at that rate, between 30 s and a day,
so 100 GB is read about every 17 hours. Data that is not verified is read at 128 MB/s, because `status --wait` waits for it. These rates are choices, not measurements.
A log's files are dropped from the page cache first, or a node with memory to spare would verify its cache for ever.

Repair has its own task. Inside the check, a reload that met a gap would wait hours for the scrub to get there.

## The number of files

A file used to end after 4,096 records, to bound its index. A busy slice therefore made 77,000 files a year, and read them all before it counted again. The index now has one entry for each 64 kB,
so a file ends only at 64 MB: 16 files for each GB, or 14 a year for an idle slice. A restart from a snapshot reads the last file and what is newer than the snapshot, and leaves the rest to the scrubber.

## Planted bugs

Three planted bugs had survived all tests, because simulated disks were never far behind. `SlowDiskTest` makes the permanent record's writes hang, and then cuts the power. Each bug, planted again, fails exactly one test.

| Planted bug | Test |
|---|---|
| Lanes are trimmed at T, not at what is on disk | `lanesKeepWhatIsCountedButNotYetOnDisk` |
| A generation takes over before it is on disk | Now `aReplicaStaysUntilItsSuccessorIsOnDisk` |
| A snapshot is sealed before the log has the edges that were only deduplicated | It went with the snapshots |
