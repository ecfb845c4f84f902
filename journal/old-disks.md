# Old disks

A node that comes back from a snapshot or a backup cannot tell. Its files are whole, its cookies match, and it has
forgotten things that it promised. Both BookKeeper and ZooKeeper assume that this never happens.

## Bookies

With two copies, one "no such entry" ends a ledger's recovery. In an early trial on stock BookKeeper 4.18.2, one bookie
was rolled back by 8 s while its ledger was open:

| Option | Result |
|---|---|
| Defaults | 319 of 548 acknowledged entries lost, with no error |
| `dataIntegrityChecking` | 320 of 560 lost: the check runs only if a cookie is missing |
| The check forced at each start | None lost, but with both bookies checked, as after a power cut, recovery failed (2 of 2 tries) |
| A counter on disk, compared with a copy in ZooKeeper | Not tried: it misses any rollback shorter than the publishing interval |
| **Never trust a restarted bookie** | Chosen. Nothing needs detecting, so there is no window |

At each start a bookie draws a ledger number. To every older ledger it takes no appends (it may have forgotten a fence),
and of what it lacks there it says UNSURE. What it has and can check by CRC is still good. The price is a new ledger for
each writer that used it, and that a log whose bookies have both restarted must hear from both.

That rule made cookies, registration and BookKeeper's ledger metadata unnecessary. A ledger is one sequential znode,
so creating one is one round of the quorum, and fences and reads need none. What we gave up: BookKeeper's shell and
auto-recovery cannot see these ledgers, an operator's own bookies cannot be used, and numbers end at 2^31 (about 20 years
for 100 logs that each roll every 30 s). A writer may die before recording a ledger, so the znode names its log and term, and
the log's next writer deletes those of earlier terms that it does not list.

## Voters

A committed write is on three of five disks. Roll one back, and it and the two that never had the write are a majority.
`RegistryTest.anOldDiskCannotOutvoteACommittedWrite` stages exactly that.

- **With a quorum elsewhere**, a starting voter has the others commit a write without it. Then a quorum of them holds
  everything, so it sets its files aside and takes a fresh snapshot.
- **Without one**, the voters exchange positions, and need four reports of five. The first idea was that only the most
  advanced may start a quorum. But a voter that is already running cannot be held back, and voters hear from different
  peers. What works is the reverse: *the least advanced of the waiting voters stays out*, or later [votes only beside the most advanced](bugs/full-voter-holds-up-a-cold-start.md). The argument is in `ColdStart`;
  `ColdStartTest` tries every arrangement of four positions, running voters and who hears whom, for safety, and checks that
  enough reports always start a quorum.

This tolerates one old disk at a time. A disk that is [known to be bad](bugs/voter-fell-back-to-an-old-snapshot.md) does not vote at all, nor does [a copy that has run by itself](bugs/old-copy-that-has-run.md).
It costs availability: with two of five gone, or one of three, a further
voter whose [machine restarts](bugs/restart-beside-an-absent-voter.md) stays out until one of them is back. `-Dtercet.trustVoterDisk=true` overrides that for one start, on
the operator's word.

Reading ZooKeeper's source showed one more hazard: it does not fsync most snapshots, and does not start from a log without
one. We sync them all. The loss itself was not reproduced.

## What it costs

Five processes with only this module and the node network, through a throwaway TCP proxy with Halvard's round trips, on a
shared 32-core machine at a load average of 65 to 90. Each read a document 20 times a second. One run; the script was not kept.

| | |
|---|---|
| Linearizable read, median, leader in madrid | 113 ms (madrid) to 299 ms (singapore) |
| Longest gap at the other sites: leader killed | 1.6 to 2.0 s |
| Leader paused, or isolated | 3.5 to 3.9 s |
| A follower's link to the leader cut | 2.1 s there, 0.1 s elsewhere |
| An isolated site is healed | answers after 1.2 s |
| Process start to ready: first boot, one restart, cold start of four | 9 s, 5.4 s, 8 s |
| Traffic between voters, all links together | 68 kB/s |
| Resident memory with a 256 MB heap | 308 MB; 332 MB after 100 MiB of appends |
