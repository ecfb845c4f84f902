# A cold start with most clocks ahead stops ingest for as long as the error was large

If all nodes start while most clocks are a day ahead, they seal epochs a day ahead. Once the clocks are right, batches are refused until true time has passed those seals.
The same follows if running nodes see most clocks ahead by up to two hours for longer than a hundredth of that. Nothing is lost, and status says why.

**Found by** a code review, while fixing [the same stop on running nodes](clock-leap-stopped-ingest.md).

**Cause.** To nodes that have just started, wrong clocks look the same as a long stop, and a seal cannot be taken back.

**Still open.** Nothing was built. The nodes could wait for an operator whenever the time is hours past their last seal, but then every long power cut would need one. Where a machine has kept running, its monotonic clock could show the leap. But restarting all nodes is how an operator confirms [a true one](clock-leap-stopped-ingest.md), so that would need a new command.
The remedy is to restore a backup from before the fault.

**Test.** `ClockFaultTest.batchesAreTakenOnceClocksThatWereAheadAtAColdStartAreRight`, which is expected to fail.
