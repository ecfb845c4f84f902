# Producers with a token each starved the far sites

When about a hundred producers began, each with its own token, and again after a restart, the sites far from ZooKeeper's leader acknowledged nothing for up to 24 s. They said `no_quorum`, while every node and link was up.

**Found by** a tester, on real processes.

**Cause.** A node reserves a share of a token's quota before its first batch. All reservations were one document, which each replaced by compare-and-set. So one succeeded in each round trip, and the nearest nodes won nearly every round.

**Fix.** From format 10 on, a token's id chooses one of 1,024 documents. Every reservation also reads the other of the token's two documents, so what was reserved before an upgrade still counts on that day.
The list of tokens had the same loop. No batch waits for it, so it stays one document, but a node now lists all its waiting tokens in one write.

| Option | Why not |
|---|---|
| Each node makes all its waiting reservations in one write | A far node still loses every round for as long as near producers keep beginning |
| One document for each token | The registry deletes nothing, so they would pile up as tokens are renewed |
| Spend a first share before it is reserved | A token could then exceed its quota |

**Test.** `TokensTest.producersThatBeginWithATokenEachDoNotWaitForOneAnother` and `whatWasReservedBeforeAnUpgradeStillCounts`.

**Cost.** A second read for each reservation, beside the first. An upgraded cluster keeps the bug until it is finalized. If two nodes reserve a token's last share at the very moment of finalizing, one in each document, both get it.
