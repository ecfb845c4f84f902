# Calls that were loaded around an upgrade kept late dates

**Found by** a tester, on real processes, before format 10 was released. Both faults came with [the rule of first calls](first-call-was-a-later-call.md).

- `tercet upgrade finalize` exited with 0, and earlier calls that were acknowledged in the next 10 s did not lower `first_seen`.
- Before finalizing, one `ingest --time-column` of two files gave all 1,000 edges a date that was four hours late, and exited with 0.

**Cause.** `Finalizer` scheduled the rule for the first epoch beyond the horizon, and returned at once. And `ingest` no longer sorts its calls, which format 9 needs.

**Fix.** The *format in force* is that of the rules at T, since every new batch gets a later stamp. Finalizing waits until it is the new one, and ends as `in_doubt` if T stands still.
`/v1/cluster` names it, and `ingest --time-column` sends nothing to a cluster that does not name 10 or more.

| Option that was not taken | Why |
|---|---|
| Keep the loader's sort for format 9 | It would be hundreds of lines that serve only during one upgrade, in which the old command still works |
| Let the nodes refuse `called_at` until then | That would stop every live feed with times, in the middle of an upgrade. Those never had their calls in order |

**Cost.** Finalizing takes about 10 s.

**Tests.** `OldDataTest.anEarlierCallLowersADateOfFormat9OnceTheUpgradeIsFinalized` and `UpgradeTest`, which had both hidden the delay by waiting, and `IngestCommandTest.noTimesAreSentToAClusterThatWouldKeepTheDatesOfLaterCalls`.
