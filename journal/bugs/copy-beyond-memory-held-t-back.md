# A change of triples held T back on a graph beyond memory

During a change of triples, with a graph beyond memory, T was 16 to 21 s old, once without any fault. Three nodes on three cores, with 6 MB of memory each and 2.4 million edges, repeated it:
under light traffic, T was 23 s old half a minute after the first copy began.

**Found by** a tester, on real processes.

**Cause.** A copy began at a fixed 1 MB a second for each part. Beyond memory, adding those edges means reading and rewriting files, and took over three times as long as the steps were apart.
The copy does pause once T is 3 s old, but only from the horizon on, which is 10 s ahead. So 13 s of steps had still to be taken, and work that takes twice its time is enough to make T stale.

**Fix.** If the graphs of a node that takes part are larger than half its memory, a copy or a drop begins at an eighth of the pace, and so does one that has paused.
Each time T has stayed young for 10 s at one pace, the next is 1.4 times that, or as much as the busiest leader had time for if that is more. A leader that waits for another duty's copy now counts as idle.

Machines that could not do even a sixteenth of the full pace needed [another fix](least-pace-of-a-copy-on-slow-machines.md).

**Test.** `SlowTransferTest.aCopyLeavesTFresh`. In the case above, T was then at most 14.3 s old. The traffic alone nearly filled those machines, so the change stayed paused for most of that run.

**Cost.** Beyond memory, each copy and drop takes about 20 s longer on machines with time to spare, and up to about 90 s longer on busy ones. A change still waits for as long as an overload keeps T over 3 s old.
