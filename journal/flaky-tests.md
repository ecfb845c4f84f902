# Tests that failed only sometimes, and the length of the suite

The suite passed where it was written and failed on a fresh machine, in `LoadTest`: "HTTP/1.1 header parser received no bytes".

## That failure

The JDK's HTTP server, on which the test's toy cluster runs, keeps 200 idle connections and silently closes any more. The drivers leave
that many behind only if the server falls behind them. The JDK's client asks again once; the census then met a second closed connection.

| The test, unchanged | Failed |
|---|---|
| On a shared machine, or four copies on four cores | 0 of 60 |
| Three copies on one core | 1 of 22 |
| With `-Dsun.net.httpserver.maxIdleConnections=20` | 7 of 10 |

The product was not at fault. The drivers ask again, and `tercet verify` asks through `TercetClient`, which does too. Only the test gave
the census a `NodeClient`, which asks once by design. It now asks as `verify` does, and the toy hangs up twice on every question of a census.

## Looking for more

Each module that uses real time was run many times, each time in a new JVM. Running on a fraction of a core (`taskset`) showed more
than repeating did. This found [a bug in the HTTP server](bugs/crowd-that-never-left.md) and races in three modules' tests, and reading found
[a bug in `cluster up`](bugs/two-clusters-one-block.md). The changes are listed in [test-changes](test-changes.md).

The properties draw new seeds in every run, so a rare failure would come as a surprise. None failed in these many times their usual tries:

| model | planner | kernel | tally | answer | storage | http | client | workload |
|---|---|---|---|---|---|---|---|---|
| 384 | 63 | 71 | 90 | 125 | 241 | 615 | 140 | 147 |

**Still tied to the machine's speed:** the checker's `PlantedBugTest`, whose cut lasts 5 s of real time; `WarmUpTest`, which has 15 s; and
the first call of `HostRuntimeTest`. The first passed 21 runs of 21 at a load average of 40 to 70 on 32 cores, and failed most runs
at 200. The second has its lanes up in 2 to 5 s, and failed at load averages of 100 to 200. Their limits were left alone, and the checker's tests now run with nothing beside them.

## Length

`bin/test` now has four stages: the build, the modules side by side, the simulation, and the real clusters. A failure hides no other result.

- `lane`, `answer` and `engine` are slow because they run whole clusters for minutes of virtual time, on one core. A profile of such
  runs is flat: no method has 5%. So their tests run side by side instead: `lane` went from 73 to 24 s, and `engine` from 107 to 48 s.
- The modules took about 11 minutes one after another. The build and the modules took 4.8 together, with an empty Maven cache, on a shared machine.
- The simulation's planted bugs took 60 s on one core, with the rest idle. They now run beside the seeds.
- The parallel collector did not help the simulation: 96 seeds on 8 threads took 79 s, against 74 s with G1.
- The real clusters take as long as before. Their time goes on faults that must outlast the promises, and running more at once would starve them.
