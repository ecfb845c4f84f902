# The feed of changes ended after a long outage

All nodes were down for longer than a quarter of `erasure_s`, which is the longest that a feed can hold its watermark. When they returned, T leapt, and a running `tercet changes --json` ended with `history_gone`, although it promises to outwait an outage.

**Found by** a tester, by reading the code, and then shown on real processes. An outage that was only longer than `history_s` did not show it, since the waiting command took its hold before T leapt.

**Cause.** Only a snapshot can bridge such a gap, and a snapshot does not say who has left. A topic can be read to find that out, but the standard output cannot.

**Fix.** From its snapshot on, the command keeps the numbers that it has printed in nameless scratch files. After a gap it prints a new snapshot, and zeros for the rest. The first attempt passed its test and failed on real processes, since the round's own end was the frozen T, which had left the history too. Such a snapshot now begins again at the present T.

A command that is resumed with `--after` has printed no snapshot. So after its first round it reads one without printing it, and then knows its reader's numbers too.

| Option that was not taken | Why |
|---|---|
| Hold the feed's watermark at the nodes | Holds are in memory, and T leaps before a reader can renew one |

**Test.** `ChangesCommandTest`.

**Cost.** It takes 8 bytes of temporary disk for each subscriber, and for each row of the last 15 minutes. Each start with `--after` and without `--once` costs a whole export, for which its second round waits. If the outage begins before that export has ended, the command still ends with `history_gone`, as it does for any position that is too old.
