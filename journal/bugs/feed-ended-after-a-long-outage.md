# The feed of changes ended after a long outage

All nodes were down for longer than a quarter of `erasure_s`, which is the longest that a feed can hold its watermark. When they returned, T leapt, and a running `tercet changes --json` ended with `history_gone`, although it promises to outwait an outage.

**Found by** a tester, by reading the code, and then shown on real processes. An outage that was only longer than `history_s` did not show it, since the waiting command took its hold before T leapt.

**Cause.** Only a snapshot can bridge such a gap, and a snapshot does not say who has left. A topic can be read to find that out, but the standard output cannot.

**Fix.** From its snapshot on, the command keeps the numbers that it has printed in nameless scratch files. After a gap it prints a new snapshot, and zeros for the rest. The first attempt passed its test and failed on real processes, since the round's own end was the frozen T, which had left the history too. Such a snapshot now begins again at the present T.

| Option that was not taken | Why |
|---|---|
| Hold the feed's watermark at the nodes | Holds are in memory, and T leaps before a reader can renew one |
| Read a silent snapshot after `--after` | Every restart would cost a whole export |

**Test.** `ChangesCommandTest`.

**Cost.** It takes 8 bytes of temporary disk for each subscriber, and for each row of the last 15 minutes. A command that was started with `--after` does not know its reader's rows, so it still ends with `history_gone` and names the remedy.
