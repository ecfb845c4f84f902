# A lane kept its least backlog after counting had slowed

A graph outgrew the memory of slow machines, whose speed fell to about half of their load. T became 34 s old, with all links up.

**Found by** a developer, on the simulated runtime. `BusyFollowerTest` had always had that course, and did not judge T's age. A node returns in it 45 s earlier, which had been taken for the cause.

**Cause.** A lane may hold its [least backlog](../seen-counted.md) whatever speed it measures. That had grown to over 5,000 records while counting was prompt, which was 25 s of the lane's traffic.
It shrank only once batches were waiting and T was over 10 s old. So no batch was held back before T was stale, and admission then took the stale T for the end of an outage.

**Fix.** Whenever records have taken over 3.5 s to be counted, the least backlog becomes what would pass in 7.5 s at their speed, and no less than 1,000 records. T was then at most 11 s old.
The earlier rule, which took away half of each late round, is gone. By arithmetic on the trace, it would have left T near 15 s even if it had begun as early.

**Test.** `BusyFollowerTest.aNodeThatReturnsCatchesUpUnderLoad` now judges T's age.

**Cost.** While T is over 3.5 s old for any reason, a quiet lane holds a burst back from 1,000 records on.
