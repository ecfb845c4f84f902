# The fault tests at full length

`bin/test` shortens every fault to some 20 s. With `--full` a fault lasts two to ten minutes, at 100,000 records/s. We first ran these
side by side, each on a machine of 8 cores, which is less than a core a node, started through JUnit with `-Dtercet.full=true`. They found four things that the short ones never had.

| Test | Longest staleness with all sites present, at `5cd1ce7` | After the fix |
|---|---|---|
| Nodes killed, paused, isolated | 9.1 s | |
| Bad disks | 10.0 s | |
| Partial partitions | 9.5 s | |
| Links starved or dead | 9.8 s | |
| A site cut off; a split | 8.6 s | |
| A site down for 10 minutes | 1.5 s | |
| Clocks | 4.2 s | |
| Overload | 13.4 s | 11.7 s with a node killed |
| A full buffer; a full disk; repeats | 1.8; 2.9; 1.1 s | |
| A full memory budget | **Failed: [the test was wrong](test-changes.md#the-full-memory-test-at-full-length)** | Passed, 1.6 s |
| Everything stops at once | **15.4 s: [T leapt](bugs/leaps-of-t.md)** | Passed, 7.4 s |
| No path is wide enough | **16.6 s: [a large epoch](bugs/large-epoch-looks-like-silence.md)** | Passed, 8.0 s |
| A site is retired and replaced | **29.2 s: [the recount starved the answers](bugs/recount-starves-the-answers.md)**, and did not end in the test's five minutes | 11.0 s, but **it still did not end in time** |
| A node is added; a new plan | 13.5 s, but **the second recount did not end in five minutes** | Not run again on 8 cores |

The last two recount some 50M edges beside the live count, on a machine that has hardly any time to spare.

**`bin/test --full` does not pass yet.** We ran those two again at `2705123`, side by side on 32 cores, at a load average near 100. The new plan's recount
again outlasted its five minutes, with T at most 10.5 s old. The retirement got as far as its last recount, and we stopped it before the verdict.
So a recount is too slow when it shares busy processors with full ingest. These tests run their nodes without the optimising compiler; we have not
measured how much of it that explains.
