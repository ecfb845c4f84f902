# An independent check of the promises

The system's own verifier and simulation were written beside it, and could share its misreadings. So someone who wrote
none of it listed the promises from the contract and the fault table (18 of them, in
[guarantees.md](../docs/guarantees.md)), and wrote `modules/verify/checker` with nothing but the JDK and Jackson.

## Choices

- **Record, then judge.** A batch is a range of a seeded stream, so a history names batches and does not hold them.
  Faults come afterwards in a text file. That lets recorders run on several machines, knowing nothing of the faults.
- **A fault excuses only what the table lets it.** A node, a link or a new plan excuses nothing. The limits are the
  promised 15 s and 5 minutes. Two are the checker's own, where the promise has no number: "goes on" is a gap of at most
  15 s, and "no lasting stall" is a minute. Faults on nodes and links last 20 s or more, so waiting one out fails.
- **Analysts carry no watermark.** A client that did would hide a T that goes back.
- **Overload is a flood of records that are already counted.** It tries admission and the deduplicator without making the
  recount the slowest part. It does not try overload by triangle work.
- **The judge is tested too.** `PlantedBugTest` runs the real recorder against a small server with one of 15 bugs, among
  them a double count on replay, an acknowledgement after one copy, and T advanced by timeout. Each breaks the promise
  that it should, and the server without a bug passes. `ForgedAnswerTest` does the same for the other kinds of answer.

## What went wrong with the tests

The first attempt ran three clusters side by side and took the load average to 400 before any verdict. A node cost about
0.9 of a core at 50,000 records/s, a sixth to a quarter of it in the JIT compiler. The tests now run nodes with the first
compiler only, use three sites where five add nothing, and let analysts pause 400 ms, not 200. No limit was changed.
Kafka's test dependency also put Log4j on the nodes' class path, and BookKeeper logged everything through it.

## First round

`bin/test`'s fault tests on top of 134b033, once each; overload and the published graphs at 2cce364. Other work kept the
load average at 200 to 400. In 15 runs, **no answer was wrong, no acknowledged edge was lost, no refused batch was
counted, and T never went back.** Thirteen kept every promise. Two broke the promise of a fresh T:

| Test | Seen | Why |
|---|---|---|
| The ZooKeeper leader is isolated | 8 of 6,350 answers were 15.5 to 18.7 s stale | T stood still for 13 s, 7 of them after the lane had been taken over. Lists of triangles then took up to 7.7 s more. |
| No path is wide enough | staleness rose to 39.5 s, and fell only when the links healed | 6.6M records were acknowledged in the first 8 s, for links of 8 Mbit/s in all. The refusals came too late. |

The outside audit passed on ego-Facebook and ca-GrQc, ending on their published counts. For CollegeMsg the cluster did
not start: `cluster up` took its link emulator for dead after half a second, which looks like a race in reading `/proc`.

## After the first fixes

At 5376dc3, which has 8347cb3 (leave a dead node as soon as gossip knows), at a load average of up to 124:

- The node test passed, with 8.7 s at worst and 6.7 s for the isolated leader. The machine was also less busy, so the
  fix may not be all of the difference.
- The narrow links still failed, at 39.4 s. The test stays as it is.
- At 1319ec3 the audit passed on all three graphs, one cluster at a time. That does not show the race to be gone.

The other tests have not been repeated since these fixes. `bin/test --full` has not
been run.
