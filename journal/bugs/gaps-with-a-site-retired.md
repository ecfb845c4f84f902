# With a site retired and two more faults, sites went up to 48 s without an answer

Of five sites, one was retired. Then random faults came, two at a time. Some sites gave no default answer, or acknowledged no batch, for up to 48 s. Nothing was lost or wrong.

**Found by** the check of the promises, on real processes, at `5ca52b65`. Its logs were not kept, so the gaps were looked for again.

**Cause.** Four voters remain, and two faults can take two of them. No quorum is possible then: if two of four were one, both halves of a split could go on. The check counts that time, although three sites of five are impaired.
Three bugs could make such a gap last beyond the faults: [a voter that restarts beside an absent one](restart-beside-an-absent-voter.md), [one that missed a restore](voter-that-missed-a-restore.md), and [receipts with only two copies](receipts-kept-two-copies.md). All have been fixed since.

**What was tried.** On the simulated runtime, five sites of two nodes had one site retired, and then 91 kills and pauses in 20 minutes, two at a time at different sites. Counted from when three voters were up, no site went 8 s without an answer or an acknowledgement.
That run had no cuts of links, and the first run was not repeated.
