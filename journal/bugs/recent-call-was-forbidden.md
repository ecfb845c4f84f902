# A call of four minutes ago was refused as over five minutes old

With a token of the role `ingest`, Python's `ingest` got `forbidden` for a call of 4 min 20 s ago. Plain HTTP took the same call.

**Found by** a tester, on real processes.

**Cause.** Every client of ours gives a batch the start of its calls' minute, and the node judged the age by that.

**Fix.** A `called_at` on a whole minute is judged by that minute's end. Dates are kept by the minute, so a token gains no date that it could not give before.

**Test.** The case of 660000 in `IngestTest.passesTheTimeOfTheCallsOn`.

**Cost.** None.
