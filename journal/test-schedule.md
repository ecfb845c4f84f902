# Running every test on one machine at once

## The problem

All tests took about 57 minutes on 32 cores, and the quick ones 10.5 minutes on 9. The aims were 35 minutes, and 5 on 8 cores, with no test, seed, limit or workload changed.

`bin/test` ran Maven four times. It built on one thread, each module's tests waited for those of the modules that it uses, and the simulation and the real clusters took the machine in turn.
Yet the two suit each other: a real cluster must have idle cores at hand to meet its limits, and a seed can use any core for any moment.

## The design

Maven builds once, and `modules/verify/runner` starts JVMs on JUnit's own launcher. [The page on testing](../docs/dev/testing.md#how-the-tests-share-the-machine) says how it shares the machine.
Several runs of Maven side by side would have needed no new code, but they would have rebuilt jars under running nodes. Surefire's forks know neither a test's length nor its need for cores, and cannot span modules.

Nodes start in sessions of their own, and Linux shares the processors among sessions before it looks at a thread's priority. So the idle jobs lower their session's weight too. A control group would do that better, but needs root.

## What a whole run took

This is one run of `.ci/run` at `3f7f680a`, in a clean clone on 32 virtual cores. **It took 42 minutes, while other work took about seven of the cores.** The machine was 4% idle.

| Stage | From | To | Processor seconds | Tests |
|---|--:|--:|--:|--:|
| Build | 0:00 | 1:43 | 551 | |
| `virtual` | 1:44 | 33:01 | 3,908 | 1,119 |
| `realtime` | 9:51 | 22:26 | 1,221 | 814 |
| `seeds` | 1:44 | 42:15 | 26,964 | 39 |
| `clusters` | 1:47 | 28:17 | 23,853 | 38 |

The last row leaves out the nodes that tests start through the command line, which we put at 2,500 s. So the work is about 59,000 s, or 31 minutes of 32 cores, and we expected 33 minutes on a machine that does nothing else.

**A second run, at `d8051cd4`, took 32:06,** with about two cores of other work. It ran 2,078 tests, and counted 54,469 s. The real clusters ended at 27:33, and the seeds last.
Two of its seeds failed, for [a bug](bugs/late-rules-were-called-gone.md) and [a wrong judge](bugs/two-wrong-judges-of-the-simulation.md), and neither through the schedule. Three passing runs in a row have not been made.
The schedule has little left to give. From here on, every 1,900 processor seconds of new tests cost a minute.

All 38 tests with real clusters passed. With all sites present, T was at most 10.2 s old, against a limit of 15 s, and against 8.5 s in an earlier run that had [the stages in turn](evidence.md#how-long-the-tests-take).
Three other tests failed because of recent changes to the product. One of them was the simulation, whose 18 failing seeds showed only in its log for minutes, so the runner now prints that log as it grows.

**Nothing was left out.** On the same build, a dry run of Surefire listed 1,543 test methods, and the runner had reported every one. It reported 113 more, all with parameters, which a dry run does not expand. All 3,896 seeds ran.

## What each change gained

Other work shared the machine throughout, and equal runs differed by a tenth. Each figure is one run or one pair.

| Change | Before | After |
|---|---|---|
| One parallel build | One thread, and three more runs of Maven | 66 s on 32 cores |
| The release archive is built beside it, in other folders | 34 s after the build | 41 s, hidden behind the build |
| `package-info.class` for the fakes, whose absence made Maven compile them and their users every time | 29 s for a build with no change, on 5 cores | 17 s |
| A JVM for each slow class of the real-time modules | The 11 jobs of `bookkeeper` add up to 375 s | The longest takes 99 s |
| Seeds at idle priority beside the real clusters | They began after the modules, and ended before the clusters began | A third of their work was done when the last cluster ended |
| The parallel collector and huge pages in virtual time | 219 processor seconds for 39 seeds, with a profiler on | 176, without the profiler, so the true gain is smaller |
| A young generation of about 500 MB for each core's seed | With 120 MB, collections took 17% of the time | 1.2% with 700 MB, and 5% in the whole run |
| Six threads for the four largest protocol modules, and the traces beside the other seeds | One thread on up to nine cores | Not timed by itself |
| All of them, in `bin/test --quick` | 10.5 minutes on 9 cores | 4:48 on 8 in a clean clone, before the traces ran beside the seeds; 4:40 on 10 with a hundred more tests |

The 39 seeds left the same traces under every set of options.

## What did not work

- **Six clusters at once.** We had guessed five cores for each. A cluster of ten nodes uses 6 to 8 on average, and on five cores it took 97 s to catch up after a stop of all nodes, where 60 s are promised.
  One of six nodes uses 5.3. Two of those on ten cores took 120 s in place of 82 s, and a quarter more processor time each. So clusters run three or four at a time, much as before, and the gain comes from filling the gaps.
- **The optimising compiler for test nodes** took 709 processor seconds, against 588 beside it with the quick compiler alone.
- **Not verifying the nodes' jars.** A scenario took 550 to 590 processor seconds in three runs, against 524 with verification. The whole run above had this option, which has since gone.
- **A cheaper simulation.** Its profile is flat. Encoding and decoding messages takes 9%, choosing a feed's route 7%, and the event queue 6%. A [timing wheel](../experiments/timing-wheel/README.md) brought the last to 4%.
  Neither that, nor compact object headers, nor less inlining showed in the time: 19 warm seeds took 243 s in three rounds as they were, 239 s with the headers, and 247 s with the wheel too.
- **Equal weights for all idle jobs.** The engine's tests got half a core for the first twelve minutes, and ended last but one. The modules now get the larger share, and in the quick tests the seeds do.

## A cold build

With an empty Maven cache, the whole build ran on one thread, since downloads are not safe side by side. `bin/test` now downloads first, in a pass that compiles little, and `.ci/run` lints beside the build. We expect about three minutes from that, and have not measured it.
A second profile of the simulation was flat again. Its largest item was the choice of peers, at 7.6%, which is now cached.

## What is left to try

An archive of the nodes' classes (`-XX:SharedArchiveFile`) cut one scenario from 550 to 507 processor seconds. That would be about a minute in all, but the archive must be trained and written in every run before the first cluster starts.
Beyond that, only a cheaper product helps: a node uses 0.7 cores at these light loads, and a seed 6.5 s.
