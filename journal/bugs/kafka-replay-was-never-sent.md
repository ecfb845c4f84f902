# A replay from Kafka was reported as saved, and never sent

An operator reset a group and started the source with corrected options. It reported 1,000 records as acknowledged, but the calls that had been rejected were still missing, and no edge got its date.

**Found by** a tester, on real processes with a real broker.

**Cause.** The replay fitted one batch, and ended at the very place that was stored. A move to the same offset is not allowed, so the source left it out, sent nothing, and still counted the records.

**Fix.** The text of a place has a version, which every batch raises. So every batch moves each of its offsets, and the case of sending nothing is gone. Storing the reset's place in an empty batch first would have cost a round trip, and the replay would still have ended at a text that a late resend could match.

**Test.** `PollLoopTest.aReplayThatEndsWhereTheGroupHadGotIsSent`.

**Cost.** The release before cannot read the new text, so the new source waits until format 12 is finalized.
