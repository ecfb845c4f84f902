# Five more kinds of replay undid an erasure

An erased number came back, without a warning, in each of these cases. Testers found the first four on real processes with real brokers, and the manual admitted the last.

| Case | Cause | Fix |
|---|---|---|
| The source returned from a mirror | It trusted its old offset in the first topic | A source notes in the cluster when it begins a topic afresh. If a topic of that name was begun since its last batch, it checks to the log's end |
| The usual group ran after a replay under another | It never looked at other groups' offsets | It does at each start, and every 10 s |
| A producer had a transaction open at the first start | A consumer's end of the log is that transaction's start | The admin client is asked for the end |
| The list of erasures had dropped its oldest | The reply left out that the list is not complete | The source stops until an operator agrees |
| The number was erased while a batch was on its way | The check and the stamp were apart by any time | A check takes a lease, which the erasure outwaits |

[The design](../kafka-replays.md) has the one rule that replaces the first three, and the options.

**Tests.** In `ReplayTest`, `whatWasReadAtAMirrorIsCheckedBackAtTheFirstTopic` and the five after it, and `PrivacyTest.aReplaysBatchThatIsOnItsWayUndoesNoErasure`.

**Cost.** An erasure during a replay takes up to 7 s longer, and is in the list twice. Every erasure reads one more document from the registry.

**Not covered.** [A mirror under an unrelated name](mirrors-are-known-by-their-names.md), if the group's commit does not come from it. An erasure within 20 s after another group has overtaken a running source. Records that a client sends again by itself, with a new stamp.
