# A move took away a site's ability to count

**Found by** simulated moves of duties with more parts than a site fills at once, and copies that took tens of seconds. They are now `SlowMoveTest`.

**Cause.** Old replicas were dropped part by part, but a site counts a duty only with all its parts. One node's death during `take-region` made T 57 s old, and a second `take-region`, with no fault, 183 s.
A new replica also kept its node's turn until it was within 3 s of T. If its source was further behind than that, and could not compute for lack of the other parts, those parts never got a turn, and T stood for good.

**Fix.** [A duty moves as a whole](../moves.md#a-duty-moves-as-a-whole), and a turn ends when the copy is verified.

**Planted again**, by dropping an old replica without asking whether the sites have the whole duty, it failed two of the first eight seeds of the simulation's `SLOW_MOVES` family. T grew 15.5 s and 25.6 s old.
