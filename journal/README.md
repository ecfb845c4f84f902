# Journal

Why Tercet is as it is: each problem, the options, what was measured, and what went wrong. For how it works today, read
[the architecture](../docs/architecture.md) first.

## Decisions, along the data's path

- [security](security.md): who gets in at the HTTP door, and how much they may hold.
- [admission](admission.md): refusing by work in flight, and only when refusing helps.
- [encoding](encoding.md): packing edges to fit the budget of the long links.
- [log](log.md): a lane's log as a list of ledgers, and how a new writer ends the last one.
- [old-disks](old-disks.md): voters and bookies that come back with an old disk and cannot tell.
- [placement](placement.md): which site counts which triangles.
- [routing](routing.md): what the plan buys on the links, and its hedge against traffic without locality.
- [mesh](mesh.md): going round a broken path between two nodes, and round a starved link sooner.
- [order](order.md): the order of edges that lets each triangle count once.
- [layout](layout.md): how a site's graph is split and stored.
- [credits](credits.md): sending credits to a subscriber's home, against gathering partial counts for each question.
- [tally](tally.md): totals, their history, and their recovery.
- [restart](restart.md): snapshots of the graph, and why loading it could not be made much faster.
- [surges](surges.md): the exact top subscribers of any window.
- [rings](rings.md): finding dense groups without searching the whole graph.
- [catching-up](catching-up.md): what the other sites do while one is down, and how it replays.
- [generations](generations.md): every change to a cluster as a recount beside the old one.

## Evidence

- [workloads](workloads.md): reference traffic, and knowing that a run too large to store was right.
- [flink-peer](flink-peer.md): the counting core against a hand-written Flink job.
- [kernel-speed](kernel-speed.md): what made the kernel faster, and what did not.
- [bottlenecks](bottlenecks.md): where the limit was, as it moved.
- [cold-start](cold-start.md): full load on JVMs that have only just started.
- [baseline](baseline.md): the first whole version against a later one.
- [local-links](local-links.md): distant sites on one machine.
- [simulation](simulation.md): whole clusters under seeded faults, and what that cannot see.
- [real-process-faults](real-process-faults.md): a sweep of every kind of fault against real processes.
- [full-length](full-length.md): the fault tests at their full length, and what only those found.
- [separate-machines](separate-machines.md): real power loss, a site destroyed, and half an hour of random faults.
- [independent-check](independent-check.md): clients' histories, judged by a checker that shares no code with the system.
- [final-check](final-check.md): the first version's closing check: every default seed, new histories, and the demo.
- [second-check](second-check.md): the latest independent check: half an hour of random faults again, and whole clusters short of CPU.
- [test-changes](test-changes.md): tests that were changed after they failed, and whether they are still as strict.
- [flaky-tests](flaky-tests.md): tests that failed only sometimes, and the length of the suite.

## Bugs

- [A node with a full disk told analysts that they were asking too much](bugs/audit-log-on-a-full-disk.md)
- [ZooKeeper's election did not settle behind a proxy](bugs/election-behind-a-proxy.md)
- [A full disk made a bookie drop acknowledged entries](bugs/full-disk-flush.md)
- [A listing could show a triangle that closed after its watermark](bugs/listing-across-twins.md)
- [One full disk kept T frozen after a retirement](bugs/one-twin-holds-up-a-recount.md)
- [Readers went on waiting for a node that everybody knew was gone](bugs/patience-with-the-dead.md)
- [A node that loses only some of its peers](bugs/partial-partitions.md)
- [A killed node could not start again: its port was taken](bugs/port-taken-while-down.md)
- [A site that holds no edges never caught up](bugs/site-that-holds-nothing.md)
- [Readers stayed with a stalled replica that was less than a second behind](bugs/stalled-twin-just-behind.md)
- [T fell 35 s behind when no link was wide enough](bugs/starved-links.md)
- [T stood still when one replica was down and the other had lost its totals](bugs/stuck-beside-a-dead-twin.md)
- [After a cold start, two sites believed the wrong one of their two clocks](bugs/two-clocks-after-a-cold-start.md)
- [With no wide path, T fell more than 15 s behind](bugs/narrow-everywhere.md)
- [A node died under overload, and its heir took everything](bugs/overload-and-a-death.md)
- [A look-up waited at a lane that had just moved](bugs/look-up-at-a-fenced-lane.md)
- [A log kept going back to the partner that had just failed](bugs/partner-that-just-failed.md)
- [A recount or a backlog ran past the memory budget](bugs/recount-past-the-budget.md)
- [T would have stopped for good after some years](bugs/version-wraps.md)
- [`cluster up` sometimes took its own new process for a stranger](bugs/one-byte-command-line.md)
- [Idle connections could lock a node's clients out for ten minutes](bugs/crowd-that-never-left.md)
- [Local clusters that started together could choose the same ports](bugs/two-clusters-one-block.md)
- [While catching up, gateways fetched the same feeds again and again](bugs/gateway-fetched-again.md)
- [One large epoch looked like a dead link](bugs/large-epoch-looks-like-silence.md)
- [T leapt on busy machines, and was stale again after it had been fresh](bugs/leaps-of-t.md)
- [A recount starved the generation that answers](bugs/recount-starves-the-answers.md)
- [A node that started under load could hang for good](bugs/deadlock-while-starting.md)
