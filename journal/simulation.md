# The simulation

## The problem

The promises break, if they do, when a second fault lands in the middle of the recovery from a first. A test with real
processes tries a few such timings a minute and can repeat none of them. We wanted thousands, each one replayable, and
run against the production classes rather than a model of them.

## How protocol code is written so that it can be simulated

| Option | Cost of one hand-over | Verdict |
|---|---|---|
| State machines and callbacks | not built | Replayable, but a takeover is five round trips with retries, and reads far better as one method. |
| Blocking code on virtual threads | 2.3 to 2.5 µs | What production runs (`jvm`), under one lock a node. The JDK chooses who runs next, so nothing replays. |
| The same code on bare continuations | 0.31 to 0.35 µs | Chosen for `fakes`. One thread, one event queue, one seed. |

The figures are CPU time in two warm rounds on a busy machine; `bin/jmh TaskSwitch` repeats them with JMH.
The price is an internal API, `jdk.internal.vm.Continuation`; only `fakes.Task` touches it, and no node ships it.

Three tests keep the arrangement honest. `RuntimeContract` runs against both runtimes. `ArchitectureTest` forbids clocks,
threads, locks, files and sockets in protocol modules. `SimulationTest` runs seeds twice and compares a hash of every event.

## What a seed does

It draws a cluster (2 to 5 sites of 2 to 4 nodes; delays, epoch length, lanes, routing, length of history; 1 to 3 parts of 1 to 3 shards; 256 KB,
1 MB or 256 MB of memory, so that even a graph of a few thousand edges spills to its files), starts
`Engine` on every node with producers and analysts beside it, and plays one to three *acts*. After each, every fault ends, and
within 120 s every node must show a fresh T, be ready, and say that the cluster is redundant and has nothing left to move. The next act relies on that.

Then the checkers of `Checker` judge what the clients recorded. Every batch holds one number that occurs nowhere else, so whether
it counts can be asked directly. `Recount` finds triangles with three nested loops over maps. Errors are judged too: no question may get
an internal error, or be told that a moment within the history is gone, and a whole cluster may fail only one in twenty. Half of the drawn clusters have the shipped epoch of 250 ms.

| Family | Seeds from | Acts | Tuning | Default set | Quick set |
|---|--:|---|---|--:|--:|
| Basic | 0 | The first table below | Shipped | 2,048 | 6 |
| Combined | 1,000,000 | The second table | Drawn for odd seeds | 768 | 4 |
| Tuned | 2,000,000 | The first table | Drawn | 256 | 2 |
| Moves | 3,000,000 | The third table | Drawn for odd seeds | 256 | 2 |
| Forgetting | 4,000,000 | Faults with retention and erasures | Drawn for two in three | 192 | 2 |
| Plans | 5,000,000 | Faults during a change of plan | Drawn for odd seeds | 96 | 2 |
| Sites | 6,000,000 | A site is added, and then one of the first table | Drawn for odd seeds | 64 | 1 |
| Upkeep | 9,000,000 | Every setting but `routing` is changed or refused, and nodes restart; bits flip in what tallies have spilled; after a power cut no replica has an intact file of a shard. Every other seed has retention and erasures | Cramped | 88 | 1 |
| Regions | 11,000,000 | Regions move, under storms, splits, handovers, retirements and second changes. A fifth add a site first, and two fifths have retention and erasures | Drawn for odd seeds | 64 | 2 |
| Slow moves | 12,000,000 | A duty of 8 or 12 parts takes up to minutes to move. T must stay fresh through a second change and a node's fault, and be fresh 30 s after the old home is retired | Shipped | 16 | 1 |
| Reviews | 13,000,000 | The scans run, and notes, verdicts, contacts and exports are judged, under the acts of the three tables. A quarter have retention and erasures | Shipped | 64 | 1 |
| Returns | 14,000,000 | A site loses power and returns. As soon as T is fresh a node stops, and T must stay fresh | Shipped | 32 | 1 |

**From 900,000 into each range, a seed also raises the format.** Its cluster is founded in the format before the newest. An operator finalizes at a random moment of one act, and repeats the order until it gets through, while every check stays in force.
These are further seeds of each family and not a family of their own, because a new format may change rewrites, departures, moves or alerts, and each of those has its acts already. The default set has 76. They took 785 s of processor time, and every 53rd of the 3,944 others took 746 s, so they add 2%.
One failed at first, through a fault of the test: its operator had not removed a node that had died for good, as the refusal asks. They cannot see what an older build does with the new bytes, since every node runs this one.

```
bin/test -pl :tercet-simulation -am -Dtest=SimulationTest -Dsurefire.failIfNoSpecifiedTests=false    # the default set
    ... -Dtercet.quick=true                  # the quick set
    ... -Dseeds=5000 -DfirstSeed=1010000     # any other range
    ... -Dseed=144                           # one seed, with every node's log in virtual time
```

The sets are the same on every machine. A seed replays exactly on one commit, but any change to the protocol's timing makes it
a different run. So a bug that a seed finds also gets a test of its own.

**Drawn tunings.** Every value of `Tuning` that has a range is drawn from that range, and all promises must still hold. Half of the
drawn tunings are also *cramped*: buffers, files and horizons shrink to a few hundred bytes or a few seconds, because a simulated
site takes under two batches a second and would never fill the real ones. Tiny buffers limit throughput, so cramped seeds are not held
to the 15 s of freshness. Their listings get 20 s for all pages together, and up to one round trip more for each page that is full of new rows, as in every other seed. Drawing the tunings replaced a script that rewrote the sources, which the tests never ran and which went out of date unnoticed.

**Orders during faults.** An order needs a quorum, so it must be accepted within a minute only while faults are being healed. `FAULTS_IN_MID_WRITE` gives its order during the ambush, beside the loop that starts nodes again.
A storm gives orders too, but may end without a quorum. Such an order may be lost, and must be accepted once the storm has been healed.
After a retirement, `SECOND_CHANGE` gives any such order again at once, without waiting for the cluster to recover.

### Basic acts

| Act | What happens |
|---|---|
| `NODE_FAULT` | A node is killed, paused, isolated or loses power, perhaps in mid-write. It may return with an empty, old or corrupt disk. |
| `LINK_FAULT`, `CLOCK_FAULT` | A link is cut, cut one way or starved; one site's clocks are wrong by seconds or hours. |
| `PARTIAL_PARTITION` | A node loses some of its peers, in one direction or both; or two nodes do, in a storm. It is added to the end of every odd seed. |
| `CUT`, `OUTAGE` | One site, or two of five, are cut off. A site is down for a minute and fails again as it replays. While one site is away, the others must answer every kind of question about every region. |
| `STORM` | A random few kinds of fault overlap: all the above, full and slow disks, lost messages, late registry writes, replans. |
| `SITE_DISKS` | Every disk of one site is emptied, rolled back or corrupted at once, and nobody retires the site. |
| `REPLAN`, `RETIRE` | A new plan, or a node more or less. A site is retired, dead or alive; it may reappear, and may be restored. Unless a storm interferes, T must be fresh within 30 s. |

### Combined acts

The basic acts missed several ways to lose edges, because their disks gave no passing errors, only stopped nodes were damaged, and
the registry could not be harmed. Each combined act leaves a good copy of every record and a majority of right clocks. So no
answer may be wrong, T may not go backward, no acknowledged edge may be lost, and once the faults end the cluster must recover and
every site must acknowledge batches again. Freshness during the act is not demanded.

| Act | What happens |
|---|---|
| `IO_ERRORS` | From 1% to all of some disk calls fail for up to 90 s, perhaps on every machine, while nodes restart. Then the power may fail, or a site be destroyed. |
| `BAD_DISKS_AT_A_COLD_START` | All power fails, perhaps during a split. One site returns with empty, old or damaged disks, its voter included. |
| `DAMAGE_THEN_LOSS` | Files and ledgers of a running site are damaged: flipped bits, bad sectors, misdirected writes, files cut short, misplaced or gone. After 45 s for the scrubber, and once status says redundant, another site is destroyed. |
| `DAMAGE_IN_EVERY_REPLICA` | Every node of one site is damaged, in different places, and another site is destroyed at once. |
| `DAMAGE_AT_EVERY_SITE` | Each site loses records and ledger entries that the others keep. A cold start, a move or a storm follows. |
| `OLD_FILES_AMONG_NEW` | An old backup is copied over one site's files, while it runs or before a cold start. |
| `WRONG_DISK` | Two nodes swap disks, or one gets another node's or another cluster's, perhaps with a flipped bit in every file, perhaps at a cold start. |
| `WRONG_CLOCKS_IN_A_SPLIT` | A minority of sites agree on a time that is wrong by up to a year, while the sites are split and nodes restart. The error may move to other sites. |
| `STORM_DURING_REPAIR` | A storm with I/O errors, slow syncs and damage, during a repair or a move. |
| `LOSS_AT_A_DELETION` | Syncs are slow. At the instant when any node deletes any file or ledger, all power fails and a site is destroyed. |

No act knows the layout inside a file. Three things needed a trick for that:

- **"Different places."** Each replica's logs are damaged only in the bytes that they gained during a period of its own. Bytes written
  seconds apart cannot belong to the same record, whatever the format. That does not hold for shard files and snapshots, which repeat
  old content, so each of those is spared at one replica, by its name. At first the tallies' snapshots were treated as logs, and a seed
  rightly lost its history. A part has only one replica at its shadow site, and that one is spared if its home is about to be destroyed.
- **"One replica is spared."** Its copy must be on the device. In seed 1900001 the spared replica had synced epoch 62, and two others, at two sites, epoch 71, so epoch 63 was rightly archived.
  In one instant the act then damaged all the other replicas and cut the power, which took the spared one's unsynced tail. No copy of epoch 63 was left in a change log, and T rightly stood still.
  The first guess was a failed repair, since status still named gaps that had been filled: a replica that ends before the archived epoch is not checked again.
  Now a spared replica's files are written back if it has synced less than any node could archive. Comparing with the registry was not enough, since that write was still on its way.
  Writing back always would test fewer torn tails. A storm could still cut the power after a later epoch has been archived and before the spared replica's next sync.
- **"No deletion removes the last good copy."** Checking that by looking at the disks would need a second reader for every format.
  `LOSS_AT_A_DELETION` instead makes the deletion matter at once, and lets the ordinary audit find what is missing. It samples
  deletions; it does not check each one.

**Voters.** In these seeds each voter's position in the registry's history lies on its machine's disk, and only a bare majority has
the newest write. The real `ColdStart.mayStart` decides who may vote, and the run fails if a leader is elected that lacks a committed
write or belongs to another cluster. A copy of the documents for each voter would have shown the same loss later, and only if it happened to matter.

### Rewrites, moves and handovers

| Act | What happens |
|---|---|
| `RESIZE` | Nodes join, leave or are replaced, up to three times. T must stay fresh, and a removed node must stop by itself. |
| `DEAD_NODE` | A node never returns. With no operator the cluster must become redundant again, and then a site is destroyed. |
| `SECOND_CHANGE` | While replicas move to slow disks, the nodes change again, or either end of the move dies, or a site is retired. |
| `FAULTS_IN_MID_WRITE` | Whenever a node opens the draft of a shard file, it may lose power a few writes later, or its disk may fail or fill, or a peer may lose power. |
| `HANDOVERS` | The nodes of one or two sites stop and return about as fast as that is noticed, so that each change of leaders cuts into the last. |

Seeds that pass say nothing about code that they never reach, so `SimulationTest` also demands that each kind of repair and move happens in
20 seeds or more. Of the 3,680 seeds at `37b6d88d`, which all passed, 1,996 rewound a graph, 1,351 moved a replica, 741 repaired a change log, 551 copied a tally, 373 repaired
pages, 368 copied a shard, 260 gave up a dead node, and 127 gave triples to another duty. All of them rewrote a shard, but that says little, since every shard
gets an empty first file in that way.

Every seed of upkeep aims at a salvage, and [at least half must reach one](bugs/seeds-hid-that-salvages-had-become-rare.md).

## Can it fail?

`CheckerTest` gives every checker a history that breaks its promise and no other. `PlantedBugsTest` plants bugs between an engine and its
platform, so production code has no switch for them, and checks that the same seed passes without the bug.

| Planted bug | Caught by |
|---|---|
| A tally is asked about an earlier epoch than the answer names | `EXACT_AT_T` |
| Credits are delivered again after a reconnect | No recovery |
| An append is done before its second copy | `LONE_SITE_ACKNOWLEDGES_NOTHING`, `ACKNOWLEDGED_SURVIVES` |
| A silent feed is taken to be empty | No recovery |
| Files are never synced | No recovery after `LOSS_AT_A_DELETION` |

At first the right checker caught two of these in none of 20 seeds. A run that did not recover was reported as only that,
and its history was thrown away. Such a history is now judged too: exactly up to the first batch in doubt, and after that against
the lower bound that the acknowledged batches give. A miscount at one replica seldom reaches a client, because the replicas compare
their counts and would rather freeze T. The test used to switch that comparison off by tampering with gossip. A node now compares its
own tallies too, so the first bug was added, which no replica can notice.

The combined acts were first run against the protocol as it was at `80fd9a5`, whose bugs were known:

| Known bug | Seeds that failed |
|---|---|
| A passing I/O error deleted the first-seen logs; nothing scrubbed them, and one bad record cost a whole log; a swapped disk gave wrong answers | 34 of the first 200, with examples of each |
| A minority of wrong clocks stopped ingest | 1 of those 200. After the act was made to favour five sites and to cut off the right clocks, 7 of 24 seeds with that act. |

Two bugs that had been planted in `Publisher` had survived 300 basic seeds. Of 48 seeds of `LOSS_AT_A_DELETION`, 5 caught the one that trims
the lanes before the logs are synced, and 1 the one that switches generations too early.

### A task that never waits

Such a task stops virtual time, so no limit in virtual time can catch it. [Two seeds hung](bugs/sums-ran-past-the-log.md) in that way, and printed nothing.

| Option | Verdict |
|---|---|
| A limit on a seed's wall time | Seeds run at idle priority, so a sound one may get no processor for minutes. |
| A limit on the calls to the platform in one turn | It would replay exactly, but a loop need not call the platform. |
| A limit on the processor time of one turn | Chosen. It does not grow while other programs have the machine. |

`fakes.Watchdog` looks at every `World` each 5 s, so it guards the modules' own tests too. Once a single turn has computed for three minutes, it prints the seed, the task and its stack, and ends the JVM.
Java cannot end one thread, and going on beside several such loops would leave no cores for the other seeds. A thread that blocks for ever without computing is not caught.

## What it found

| Seeds | Failed | Why |
|---|--:|---|
| 400 basic | 4 | [A site that holds no edges never caught up](bugs/site-that-holds-nothing.md); one of the four was traced. |
| 300 cramped | 2 | [Two clocks after a cold start](bugs/two-clocks-after-a-cold-start.md), and a listing that outlasted a history of six seconds, which was the audit's fault. |
| 90 with damage | 5 | Four stalled because a log file that had lost both of its labels was given up whole; its records are now salvaged. One ended with a lane short of a copy, before ledgers were scrubbed. |
| 110 of `OLD_FILES_AMONG_NEW` | 3 | [Two snapshots were mixed](bugs/two-snapshots-mixed.md). |
| 300 combined | 1 | [A wrong clock that moved between sites](bugs/wrong-clocks-in-a-split.md) set the time at a cold start. |
| 896 of all families | 1 | [A repair made a reader believe that receipts were lost](bugs/repair-under-a-reader.md). |
| The first 1,500 or so on the storage in files | 7 bugs | [A follower without credits](bugs/follower-without-credits.md), [a torn identity](bugs/torn-identity.md), [a rewind to 1970](bugs/rewind-to-1970.md), [a tally without its oldest file](bugs/tally-lost-its-oldest-file.md), [history given up too soon](bugs/history-given-up-too-soon.md), listings that were too slow far behind the graph, and a tally that could not use files that had lost their labels. None gave a wrong answer. |
| The default set, on the storage in files | 3 bugs | [An added site without local answers](bugs/new-site-without-answers.md), [a call to a removed node](bugs/call-to-a-removed-node.md), and [leaders that waited for ever](bugs/rewound-behind-the-archive.md). One whole run missed the last, and the next one failed three seeds on it, so a run that passes leaves room for rare bugs. |
| The 3,808 seeds at `498308cf` | 3 | [A lane whose receipts were out of reach](bugs/lane-taken-from-a-relayed-leader.md), [T in the future](bugs/slow-readings-pushed-the-time-ahead.md), and [a change of plan that stalled](bugs/sample-outlasted-the-history.md). All seeds pass with those fixes, but they were found only because other changes gave every seed a new course. |

With three replicas of each part and two sites that compute it, a seed costs 11% more CPU than before: 283 s against 255 s for the same
45 seeds, run at the same time on a crowded machine. The profile is flat: no method has more than 5% of it. Skipping
the encoding of messages would gain little, and would let nodes share objects.

## What it cannot see

- ZooKeeper, BookKeeper, gRPC and HTTP, which are modelled by their contracts. The simulation assumes that a damaged voter notices
  the damage, and that a bookie refuses a foreign folder. The tests of `bookkeeper` and `e2e` hold the real ones to that.
- Load. Computation takes no virtual time, so a replica catches up at once, which [hid a bug](bugs/watermark-passed-a-lost-site.md). Whether
  a node keeps to its memory budget is left to the tests of `engine`.
- Code that no seed reaches. In one run of the default set no batch was refused for its cost, and no page of alerts was fetched from another node.
- A change of voters, which the simulated registry cannot make.
- Races between offloaded work and tasks: the work runs at one instant, except where it waits for a slow or failing disk.
- Faults outside the model: every copy of a record lost before repair, most clocks wrong, or a monotonic clock that stops or drifts.
