# The simulation

## The problem

The promises break, if they do, when a second fault lands in the middle of the recovery from a first. A test with real
processes tries a few such timings a minute and can repeat none of them. We wanted thousands, each one replayable, and
run against the production classes rather than a model of them.

## How protocol code is written so that it can be simulated

| Option | Cost of one hand-over | Verdict |
|---|---|---|
| State machines and callbacks | not built | Replayable, but a takeover is five round trips with retries, and reads far better as one method. |
| Blocking code on virtual threads | 2.3 to 2.5 µs | What production runs (`host`), under one lock a node. The JDK chooses who runs next, so nothing replays. |
| The same code on bare continuations | 0.31 to 0.35 µs | Chosen for `fakes`. One thread, one event queue, one seed. |

The figures are CPU time in two warm rounds on a busy machine; `bin/jmh TaskSwitch` repeats them with JMH.
 The price is an internal API, `jdk.internal.vm.Continuation`; only `fakes.Task` touches it, and no node ships it.

Three tests keep the arrangement honest. `RuntimeContract` runs against both runtimes. `ArchitectureTest` forbids clocks,
threads, locks, files and sockets in protocol modules. `SimulationTest` runs seeds twice and compares a hash of every event.

## What a seed does

It draws a cluster (2 to 5 sites of 2 to 4 nodes; delays, epoch length, lanes, slices, routing, length of history), starts
`Engine` on every node with producers and analysts beside it, and plays one to three acts. After each, everything heals, and
within 120 s every node must show a fresh T, be ready, and say that redundancy is whole. The next act takes it at its word.

| Act | What happens |
|---|---|
| `NODE_FAULT` | A node is killed, paused, isolated or loses power, perhaps in mid-write. It may return with an empty, old or corrupt disk. |
| `LINK_FAULT`, `CLOCK_FAULT` | A link is cut, cut one way or starved; one site's clocks are wrong by seconds or hours. |
| `PARTIAL_PARTITION` | A node loses some of its peers, in one direction or both; or two nodes do, in a storm. It is added to the end of every odd seed. |
| `CUT`, `OUTAGE` | One site, or two of five, are cut off. A site is down for a minute and fails again as it replays. |
| `STORM` | A random few kinds of fault overlap: all the above, full and slow disks, lost messages, late registry writes, replans. |
| `SITE_DISKS` | Every disk of one site is spoilt at once, and nobody retires it. |
| `REPLAN`, `RETIRE` | A new plan or node. A site is retired, dead or alive; it may reappear, and may be restored. |

Then the fourteen checkers of `Checker` judge what the clients recorded. Every batch holds one number that occurs nowhere
else, so whether it counts can be asked directly. `Recount` finds triangles with three nested loops over maps.

```
mvn -pl modules/verify/simulation -am test -Dtest=SimulationTest -Dsurefire.failIfNoSpecifiedTests=false    # 64 seeds a core
    ... -Dseeds=5000 -DfirstSeed=10000    # other seeds
    ... -Dseed=144                        # one seed, with every node's log in virtual time
```

A seed replays exactly on one commit. Any change to the protocol's timing makes it a different run.

## Can it fail?

Its first 64 seeds passed, which was more worrying than reassuring. `PlantedBugsTest` plants bugs between an engine and its
platform, so production code has no switch for them, and checks that the same seed passes without the bug.

| Planted bug | Caught by | First seed that did |
|---|---|---|
| Credits are delivered again after a reconnect | `EXACT_AT_T` | 0 |
| An append is done before its second copy | `LONE_SITE_ACKNOWLEDGES_NOTHING`, `ACKNOWLEDGED_SURVIVES` | 0, 7 |
| A silent feed is taken to be empty | `EXACT_AT_T` | 0 |

At first the right checker caught the first two in none of 20 seeds. A run that did not recover was reported as only that,
and its history was thrown away. Such a history is now judged too, up to the first batch in doubt. `CheckerTest` gives every
checker a history that breaks its promise and no other.

JaCoCo over 100 seeds showed 5,027 of the protocol modules' 5,266 lines run. The largest gap was whatever happens only when a
buffer or a file fills, since a simulated site takes under two batches a second. `cramped.sed` shrinks those limits from
megabytes to a few hundred or thousand bytes. In a spare checkout:

```
sed -i -E -f modules/verify/simulation/cramped.sed modules/{log,route,lane,slice,tally,engine,simulation}/src/main/java/dev/tercet/*/*.java
```

## What it found

| Seeds | Faults | Failed | Why |
|---|---|---|---|
| 400 | the first acts | 4 | [A site that holds no edges never caught up](bugs/site-that-holds-nothing.md); one of the four was traced. |
| 600 | storms of a few kinds, outages, bulky batches | 1 | The checker's fault: it judged freshness before any analyst had an answer. An act now waits up to 15 s for one. |
| 500 | plus lost messages, and sites destroyed or retired in mid-storm | 0 | |
| 300 | the same, cramped | 2 | [Two clocks after a cold start](bugs/two-clocks-after-a-cold-start.md). And pages of three neighbours made a listing outlast a history of six seconds. |
| 700 | seeds 0 to 699, with freshness demanded at every site | 0 | 44,000 virtual seconds, 251,497 batches, 288,256 answers. Through one fault, T was at worst 12.1 s old (seed 248). |
| under 250 | the same, cramped; stopped early | 1 | The audit's fault: a hub's many pages outlasted the six seconds of history, and got the 410 that the API promises. It now accepts a 410 that is due, and no other. |

No seed has produced a wrong answer or lost an acknowledged batch. One run of 775 virtual seconds, through eight storms, ended with
as many tasks as it began with, but its ledger copies grew from 18 to 100. Receipts are kept for two hours, which explains some;
whether any are orphans was not established.

A seed costs 3 to 4 s of CPU for about 60 virtual seconds. The profile is flat: encoding and decoding messages 16%, switching tasks
12%, the event queue 10%, and the rest is the protocol's own gossip and polling. Skipping the encoding would gain little, and would
let nodes share objects.

## What it cannot see

- ZooKeeper, BookKeeper, gRPC and HTTP. They are modelled by their contracts, so a voter with an old disk, for one, is left to the tests of `storage`.
- Load. Computation takes no virtual time, so admission under overload is hardly exercised.
- Races between offloaded work and tasks: the work runs at one instant, at a random point of its wait.
- Faults outside the model: two sites' disks lost before repair, or two sites' clocks wrong at once.

## The newer parts, cramped

A seed is too short and too light for most of what was added last. A site is retired at most 10 s after its loss, before anybody
stands in for it, and no node is ever short of memory. So `cramped.sed` now also shortens the waits before a stand-in, a spill of
credits, a deduplicator's shortcut and a snapshot. Counters, put into the spare copy, showed that each is then reached.

| Seeds | Build | Failed | Reached |
|---|---|---|---|
| 100 to 229 | Cramped | 0 | 67 takeovers by a stand-in, 6,611 reads of spilled credits, 746 shortcuts, 290 graphs restored from snapshots |
| 70 retirements, 45 outages | Cramped | 0 | 68 takeovers by a stand-in, 4,371 reads of spilled credits, 496 shortcuts, 162 graphs restored |
| 50 retirements, 30 new plans | Cramped but with slower snapshots, and the old graph let go at once: by every node after a retirement, otherwise by each site's first | 0 | Not counted |
