# An ingest that was stopped by a signal did not say what it had saved

After SIGTERM, with 700 records saved, it printed nothing.

**Found by** a tester, on real processes.

**Cause.** The number was printed only after an exception.

**Fix.** A shutdown hook prints it, and writes out the rejects.

**Test.** `StoppedIngestTest`.

**Cost.** None.
