# Where the bottleneck went

*This page is about the version that kept its graph in memory, which has been removed. [Large sites](large-sites.md) has the later limits.*

In the order that we met them. The figures are in [past runs](past-runs.md), with their commands.

**Not the rate.** We expected a fight to reach 2M records/s. The first run on separate machines took it with 12 of 60 cores
busy, and the first on 320 cores took 20M/s with about 40% busy. Three choices made before any code did that: epochs are
worked as batches so that cache misses overlap, edges are packed once at the door and then picked by class without being
decoded, and the partner site reads its own durable copy.

**1. Cold JVMs.** That first minute had a record-to-answer p99 of 2.3 s; the next two, 1.25 s. At 20M/s from cold, batches
were refused for ten seconds. See [cold-start.md](cold-start.md).

**2. A returning site's own backlog.** After ten minutes down, T gained about six seconds a second, and then stuck two to three
minutes behind for a minute and a half, with every site refused. The returning site's feed had sent its ten minutes in twenty
seconds, so those few epochs held 13M records a second of stamps. T was still 41 s old 320 s after the return. A lane now
takes little more than its usual rate while T is far behind ([the cap](admission.md#the-controller)). The second run was within 15 s after 300 s, with
ingest at about 3.5M/s meanwhile. That is on the limit, not inside it: the machines were 60-90% busy, and slower replicas fetch
feeds again on their own, which took the WAN from 8 to 19 bytes a record. One 20 s stall in that replay, during which all
sites were refused, was unexplained then. [catching-up.md](catching-up.md) goes on from here.

**3. Admission, three times.** It let a sudden drop in capacity age T to 26 s, then let a burst over narrow links age it to
39 s, and its first cure slowed cold starts. See [admission.md](admission.md) and [bugs/narrow-everywhere.md](bugs/narrow-everywhere.md).

**4. Unfair shares under overload.** Offered without limit, 10, 20, 30 and 40 machines took 11.7, 17.2, 19.3 and 20.4M
records/s. We first read that as the limit of slices. But on 40 machines Oslo, Madrid and Singapore were two thirds idle or
more, while Oregon was 55-80% busy, and Singapore got 1M/s in where the others got 4-5M. Each lane may have in hand what T
lately passed *of its own* records, so shares never even out, and the sites that happen to lead overload the machines of
their pair. A steady, even 20M/s on the same machines left T 1 s old. Shares now [converge](admission.md) in
`AdmissionTest`; these machines were not measured again.

**5. Slices do not scale far.** Every slice decodes every edge of its site and looks up both ends. The same 40 machines as
120 nodes, 12 slices a site in place of 4, could not quite keep up with 14M/s: more slices on the same cores made it
*slower*. The kernel alone gains 13% from 4 slices to 20 ([layout.md](layout.md)). Nothing else broke at 120 nodes:
gossip, ZooKeeper and the gateways held T at 0.9 s, and control traffic did not show in the WAN figure.

**What is the wall now.** Memory, at 81 bytes an edge and twice that during a recount; and then the fixed work of each slice.
