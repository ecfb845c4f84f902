# A restored cluster never scanned what it took before its last site started

Four of five sites of a restored cluster were started, and took calls with which a watched number passed its threshold. The fifth started 30 s later. No alert came, and no gap was logged.

**Found by** a tester, on real processes.

**Cause.** A cluster that had never scanned began with its newest window. Until the last site starts, T stands at the backup's watermark, where no scan succeeded. Then it leaps.

**Fix.** The scans of a restored cluster begin at its backup's watermark, and go on as they do [after a long outage](long-outage-lost-alerts.md). They pass over the quiet time since the backup, even if that is months.

That alone failed with a backup of 30 days ago. The hold on the logs reached back to it, and so lapsed as soon as T leapt. A hold now reaches back at most nine tenths as far as is allowed.

**Not chosen.** Each node could note its clock's time as the start of the scans. But one clock that is ahead would then have stopped them.

**Test.** `RestoreTest.aRestoredClusterScansWhatItTookBeforeItsLastSiteStarted`.

**Cost.** A late scan asks for the global history once or twice more.
