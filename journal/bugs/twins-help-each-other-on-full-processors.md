# Twins keep helping each other on full processors

**Open.** It costs processor time when there is least to spare. No answer is wrong.

**Found by** `PairsTest`, when fixes elsewhere shifted the simulation's timing. It fills every machine's processors, and waits 25 s for a second in which no twins race. With six seeds, `025c0780` fails it three times, so it had passed by chance.

**Cause, in part.** The steady race ends, as it should. But a twin still joins for six seconds whenever its leader seems slow, and the two then take turns to help each other. In the failing run, between two and ten of the twelve nodes were racing in every second.

**What failed.** I let no twin help for a leader's slow spells while its own processors were full. The test still failed, so other helps remain: those for a node that is judged slow, and for a team mate's call. Those also cover real stalls, so they should not be cut without timing `stragglers` and `crowded`. The trial was not kept.

**Test.** `PairsTest.twinsRaceHoweverBusyTheirTeamIsUntilTheProcessorsAreFull` makes all its other checks first, and is expected to fail at this one.
