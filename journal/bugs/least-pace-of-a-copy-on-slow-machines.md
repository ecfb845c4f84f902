# The least pace of a copy was too much for very slow machines

During a change of triples, T became over 15 s old on machines that could not add edges at even a sixteenth of the full pace, which is 1 MB a second for each part. If the graph fitted in memory, half of that pace was the limit. Nothing was lost or wrong.

**Found by** a developer, while making such copies [begin slowly](copy-beyond-memory-held-t-back.md), and shown on the simulated runtime. It has not been seen on real processes since that fix.

**Cause.** A copy began at the full pace, or at an eighth of it beyond memory. It pauses once T is 3 s old, but only from the horizon on, which is 10 s ahead. So 13 s of steps must still be taken, and work that takes twice its time makes T stale.

**Fix.** A copy or a drop begins no faster than the leaders that take part have been seen to gain or lose entries (`PartCosts`). That is the measure which paces expiry too. From there its pace grows cautiously, as it does beyond memory.
Leaders that have measured nothing, as just after a restore, still begin at the fixed pace.

**What was tried.** With that rule the test's copy took 380 s, and the test allowed 300 s. We looked for the lost time.

| Growth of the pace | Result |
|---|---|
| By 1.4, or by what the leaders have to spare (kept) | 380 s, with T at most 9.5 s old in samples 12 s apart |
| Beyond the measured speed, only by what they have to spare | 77% after 300 s, which is the same |
| None beyond the measured speed | 64% after 300 s. T lost ground even so, and the copy kept pausing |

At the measured speed the copy is 277 s of work, it begins 10 s ahead, and the last row shows that the machines are slower than that. So the limit, which had been set for machines five times as fast, left no room. The three cases take 100, 396 and 155 s, and each may take about a quarter longer.

**Test.** `SlowTransferTest.soDoesOneOnMachinesThatCannotKeepTheLeastPace` and `alsoIfTheGraphFitsInTheirMemory`.

**Cost.** An edge that closed many triangles cost more to count than it costs to copy, so a dense graph's copy begins more slowly than it need. It speeds up every 20 s. While a change runs, each site's leader samples the parts every 10 s.
