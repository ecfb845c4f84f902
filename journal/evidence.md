# Evidence

What has been checked, how, and with what result. [Guarantees](../docs/guarantees.md) lists the promises, and
[performance](../docs/performance.md) has the figures for speed.

## The methods

| Method | What it can show | What it cannot |
|---|---|---|
| [The simulation](simulation.md) runs the protocol's own code on one thread, under faults drawn from a seed | Rare orders of events, power loss, damage, and several faults at once. A failure replays exactly | Anything about CPU, real sockets, or the insides of ZooKeeper and BookKeeper |
| The fault tests in `modules/verify/e2e` run real processes on one machine | That the real libraries behave as the simulation assumes | A missing fsync, since a killed process leaves the page cache intact. Tests that watch the system calls cover that |
| The same checker against separate machines | Real power loss, clocks, packet loss and TLS | It is run by hand, so it lags behind the code |
| Planted bugs | That the tests notice a missing fsync, an early trim and the like | Bugs that nobody thought of planting |

**The checker** (`bin/checker`) shares no code with the system. It records what producers and 40 analysts send and get back,
recounts the graph, and then judges the record against each promise.

- A batch is a range of a seeded stream, so a history names batches without holding them. Recorders can run on several machines, and know nothing of the faults.
- A fault excuses only what the guarantees say. The loss of a node or a link excuses nothing, and lasts longer than the promised 15 s, so a system that waited it out would fail.
- Its analysts carry no watermark, because a client that did would hide a T that goes backward.
- The judge is tested too: `PlantedBugTest` runs it against a small server with one of 15 bugs at a time.

**When a fault test fails, the system is fixed.** A test that is itself wrong is replaced by one as strict, and the change is
compared with the old test in a separate pass. Such passes have found lost strictness seven times, and it was restored each time.

## Earlier versions

These runs have not been repeated on the present code. None lost an acknowledged edge, gave a wrong answer or moved T backward.
The bugs that could do so were found later, by combining faults; they are in [bugs/](README.md#bugs).

| Commit | Run | Result |
|---|---|---|
| `7111185` | 20 machines of 3 cores, TLS, 80,000 records/s for 31 minutes, with 36 single faults of 17 kinds | Every check held over 101,402 answers. With all sites present, T was at most 7.7 s old. Watches were checked for only the first 137 s |
| `2705123` | The same machines at 2M records/s. The busiest site lost power for 643 s, and again during its replay | T was fresh [207 s](catching-up.md) after its return. Watched subscribers were recounted, but not the global count |
| `2705123` | Ten cold nodes on 8 cores, offered 3M records/s, and one is killed | **Not fresh in two runs of three** (15.8, 12.0 and 17.3 s, at three commits). T stood 4 to 7 s behind, and a failover on starved processors added about 9 |
| `2705123` | Ten cold nodes on 8 cores, over TLS | Held, but 1,010 attempts timed out in the first half minute. That is unexplained, as is one leaked buffer in gRPC's TLS |
| `2705123` | `bin/test --full` | **Two tests did not pass.** A recount of some 50M edges beside full ingest outlasted its five minutes. T stayed fresh |
| `85af200` | 15 machines of 2 cores. A site was destroyed and retired at 100,000 records/s | Every check held, and T was fresh 18 s after the command |
| `89862e2` | The same machines: a rolling restart, power loss, clocks and a full disk | Each restart cost 3.8 to 7.6 s of staleness. [One bug](bugs/audit-log-on-a-full-disk.md) |

The systemd unit has been checked by `systemd-analyze verify`, but never run. The Grafana dashboard's queries run, but it has not been opened in Grafana.

## Tests that depend on the machine's speed

Running a test on a fraction of a core (`taskset`) has found more races than repeating it did. Three tests still go by the wall clock, and can fail on
a badly overloaded machine: the checker's `PlantedBugTest`, `WarmUpTest`, and the first call of `HostRuntimeTest`. The fault tests judge freshness in real time, so they need an otherwise idle machine.
