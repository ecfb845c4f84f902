# A stalled upload hung a backup, and a broken listing ended a command

A store that stopped reading one upload stopped scheduled backups for good, in silence. A listing that was cut short was not tried again.

**Found by** a tester, on real processes against a stand-in for S3.

**Cause.** The JDK's client has no timeout for writing. The SDK parses a listing as it comes, and does not take a failure to parse for a passing one.

**Fix.** `WholeExchanges` ends each request with its whole reply or with an `IOException`, which the SDK tries again. It gives an upload up once that has stood still for a minute, by interrupting the virtual thread that sends it.

**Not chosen.** The SDK's timeout for a whole attempt would also end uploads that are merely slow.

**Test.** `WholeExchangesTest`.

**Cost.** Each reply is copied once more in memory.
