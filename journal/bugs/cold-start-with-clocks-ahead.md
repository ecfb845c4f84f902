# A cold start with most clocks ahead stops ingest for as long as the error was large

If all nodes start while most clocks are a day ahead, they seal epochs a day ahead. Once the clocks are right, batches are refused until true time has passed those seals.
The same follows if running nodes see most clocks ahead by up to two hours for longer than a hundredth of that. Nothing is lost, and status says why.

**Found by** a code review, while fixing [the same stop on running nodes](clock-leap-stopped-ingest.md).

**Cause.** To nodes that have just started, wrong clocks look the same as a long stop, and a seal cannot be taken back.

**Still open, because every cure breaks a promise.** Compare a loss of power that lasts a day with one that lasts a minute, after which most clocks are a day ahead. The nodes have the same disks and read the same clocks in both.
After the first, T must become fresh without an operator. So after the second, T is a day ahead too. T never goes back, and an answer at T must stay exact, so every later batch needs a stamp beyond it.
Once the clocks are right, a batch can therefore only be refused, or be given a stamp that is a day wrong. Wrong stamps would also spoil surges and retention, so it is refused.

| Weighed, and not built | Why not |
|---|---|
| Wait for an operator whenever the time is hours past the last seal | Every long power cut, restore and upgrade would need one |
| Wait a minute before following such a time | It delays all of those, and clocks that stay wrong for longer do the same harm |
| Go by the monotonic clocks of machines that have kept running | A machine that keeps running rarely gets a wrong clock, and restarting all nodes is how an operator confirms [a true leap](clock-leap-stopped-ingest.md) |

The likeliest cause is a machine that starts its node before it has asked for the time. The systemd unit now starts after `time-sync.target`, which prevents that where the machine's time service makes that target wait.
Otherwise the remedy is to restore a backup from before the fault.

**Test.** `ClockFaultTest.batchesAreTakenOnceClocksThatWereAheadAtAColdStartAreRight`, which is expected to fail.
