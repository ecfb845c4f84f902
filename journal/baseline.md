# The baseline, and how far we have come from it

The first commit that did the whole job is `9a0060a`. It is compared here with `46e61a5`.

Each ran `bin/benchmark --rate 2M --seconds 12` with its own defaults, in turn, three times, on one 32-core virtual machine.
Every answer was verified in all six runs, and all ended on 13,190,153 triangles.

| In the order run | Nodes | Record-to-answer p99 | Ack p99 | Answer p99 | Refusals | Busy cores | Records/s per core | WAN bytes a record |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Baseline | 20 | 14,706 ms | 2,797 ms | 1,832 ms | 0 | 27.4 | 34,204 | 9.2 |
| Later | 10 | 1,230 ms | 231 ms | 303 ms | 0 | 17.6 | 101,976 | 8.6 |
| Baseline | 20 | 15,500 ms | 12,011 ms | 1,086 ms | 7,440 | 29.8 | 37,542 | 8.4 |
| Later | 10 | 1,082 ms | 212 ms | 306 ms | 0 | 15.9 | 114,460 | 9.2 |
| Baseline | 20 | 14,828 ms | 9,145 ms | 1,650 ms | 5,056 | 30.5 | 39,333 | 8.4 |
| Later | 10 | 1,379 ms | 228 ms | 304 ms | 0 | 18.1 | 101,368 | 8.1 |

| Median (range) | Baseline | Later | Ratio |
|---|--:|--:|--:|
| Record-to-answer p99, ms | 14,828 (14,706 to 15,500) | 1,230 (1,082 to 1,379) | 0.083 |
| Records/s per core | 37,542 (34,204 to 39,333) | 101,976 (101,368 to 114,460) | 2.7 |
| Bytes of graph and tallies a distinct edge | 64.6 | 64.4 | 1.0 |

**This is mostly the [cold start](cold-start.md), not the steady state.** The runs are short and begin as soon as the cluster
is up. The later commit starts half as many JVMs, and does much of its compiling in a warm-up, whose CPU is not counted here:
whole runs, start and verification included, took a median of 1,131 CPU-seconds for the baseline and 1,199 for the later commit.
The two were not compared warm, or with the same number of nodes.

## Again, at the end

`9a0060a` against `4fe954b`, in turn, on the same kind of machine: `cluster up`, and at once an outside client with
`carrier` at 2M records/s for 12 s, surges included. Every answer was exact in all six runs.

| | Baseline | Later |
|---|--:|--:|
| Record-to-answer p99, ms | 13,333; 8,740; 9,126 | 1,073; 1,122; 1,165 |
| Records accepted a second | 0.70M; 1.03M; 1.01M | 1.98M each time |
| Refusals | 3,428; 2,805; 2,786 | none |
| Acknowledgement p99, ms | 3,976; 3,580; 3,912 | 208; 212; 206 |

The ratio of the median p99s is 0.12. The caveat above holds here too.

## After the work on faults

The [mesh](mesh.md), slices' snapshots and the new rule of [admission](admission.md) must not slow the main job. So `c852023`, from before them, ran
in turn with a commit that had them all, as above but for 30 s (60M records). Every answer was exact, and nothing was refused.

| | Before | After |
|---|--:|--:|
| Record-to-answer p99, ms | 1,045; 1,129; 1,266 | 1,062; 1,149; 1,087 |
| Acknowledgement p99, ms | 208; 210; 342 | 206; 198; 198 |
| WAN bytes a record | 8.1 each time | 8.2; 8.1; 8.2 |
| CPU-seconds, start and audit included | 1,675; 1,800; 1,772 | 1,782; 1,708; 1,731 |

Requests then [moved to ordinary threads](bugs/deadlock-while-starting.md), so it was repeated with `2705123`, for 12 s. Record-to-answer p99 was
1,390, 1,323 and 1,410 ms before, and 1,307, 1,164 and 1,042 ms after, again with no refusals and the same CPU time.

## After the work on safety, and the cleanup

Each pair of commits ran `bin/benchmark --rate 2M --seconds 30` in turn, three times, on one 32-core virtual machine. All 18 runs were verified, ended on
32,964,953 triangles, and refused nothing. The host's other tenants move these figures more than the code does, so compare only within a pair.

| What lies between | Commit | Record to answer: median, ms | p99, ms | Busy cores |
|---|---|--:|--:|--:|
| The new layout, and the first part of the cleanup | `92d3c50` | 1,165; 892; 906 | 2,814; 1,801; 1,866 | 21.0; 19.0; 18.8 |
| | `53baad9` | 919; 862; 933 | 1,848; 1,679; 1,767 | 18.7; 18.4; 19.0 |
| The rest of the cleanup, and the last fixes | `3525f05` | 868; 871; 884 | 2,182; 1,478; 1,465 | 19.2; 16.8; 16.2 |
| | `30b6667` | 868; 870; 870 | 1,796; 1,383; 1,504 | 17.2; 15.9; 15.9 |
| Nearly everything, with scrubbing and the tunnels | `80fd9a5` | 880; 871; 854 | 1,801; 1,567; 1,096 | 17.8; 18.6; 16.3 |
| | `b838e66` | 879; 891; 872 | 1,853; 1,938; 1,472 | 19.1; 18.8; 17.2 |

The cleanup cost nothing that we can measure. **The work on safety did cost something:** in the last pair the later commit was worse in every round, by 50 to 380 ms at
p99 and by 1% to 7% in busy cores. The median did not move. We suspect the [tunnels](striping.md), which add a hop, but did not profile it.
