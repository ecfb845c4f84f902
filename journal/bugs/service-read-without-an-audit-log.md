# A service read and exported while nothing was audited

**Found by** a tester, on real processes, with the day's audit files on a full device. An analyst got 503, while a `service` token got 200 for look-ups and for pages of an export.

**Cause.** A service's reads were counted in the same way as batches and refusals. Those have already happened when they are recorded, so a line that fails is only reported in the node's log.

**Fix.** A read needs the minute's first line of its kind to be written before it is answered. While the node's latest line has failed or is late, every read needs a line of its own, and so is refused until the log works again.

**Test.** `ServiceTest.aServiceReadsNothingWhileTheAuditLogCannotBeWritten`.

**Cost.** A service must turn to another node when one cannot write its log. If the disk fails in the middle of a minute, and nothing else is written, reads of a kind that has its line go on until the minute ends. Their counts then go to the node's own log.
