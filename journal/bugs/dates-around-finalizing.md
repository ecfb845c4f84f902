# Earlier calls change no date until 10 s after finalizing

**This bug is open, and has no test yet.**

**Found by** a tester, on real processes. `tercet upgrade finalize` exited with 0, and earlier calls that were acknowledged in the next 10 s did not lower `first_seen`. A file that is loaded before finalizing can get late dates too.

**Cause.** `Finalizer` schedules [the new rule](first-call-was-a-later-call.md) for a later epoch, and returns at once. And `ingest` no longer sorts its calls, also for a cluster that still has the old rule.

**A fix to try.** Let the command wait until the rule's first epoch has passed, and let `ingest --time-column` refuse a cluster that is not finalized.
