# A verdict went on covering a ring that had grown

A closed alert stayed `benign` although a newcomer was linked to all its members. That happened if the ring was loose, if its members also called some couples, if it had 100 members, or if 25 other groups formed at that moment.

**Found by** a tester, on real processes.

**Cause.** Only a ring that the detector found could reopen an alert. So the grown ring had to be sudden, whole and among a scan's best suspects all over again.

**Fix.** Each scan also asks which members of the last day's closed alerts have closed triangles, and reads those rings (`Joiners`). A number that has been linked to a member since the ring formed, and is linked to three quarters of them, has joined. Hubs, allowed numbers and backfills do not count. If the alert has no room, the joiners get one of their own.

The first form looked only at the last window, so a tester's number that joined before the verdict was never seen. A ring is now also read when its alert has just been closed.
The next tester's number joined in the ring's own minute, and the verdict came when the graph no longer had its stamps. The start of that minute was before the ring had formed, so it did not count. Comparing the end of the minute still missed a joiner in a later file, whose calls were all before the alert's stamp. Such a link is now compared with the ring's own last call.
That tester also read that a verdict in a quiet outage fell into no scan's window. A scan now takes all verdicts since the last one.

**What is left.** By reading, a number whose calls were all before the ring's last one is no joiner once its stamps are forgotten, even if its file came later.

**Tests.** `AlertsTest.aVerdictIsReopenedForANewMemberThoughTheRingNoLongerStandsOut`, the four after it, and `thoseWhoJoinAFullRingWithAVerdictGetAnAlert`.

**Cost.** Each scan looks up the members of those alerts, as it does the watched numbers.
