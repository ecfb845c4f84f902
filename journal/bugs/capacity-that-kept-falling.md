# T went stale when the capacity kept falling in an overload

Ten nodes were offered three times what they could take. After half a minute their rate fell to a quarter, about when their first rewrites began. T became 10.4, 12.9 and 19.0 s old in three runs, against 8.3, 8.8 and 10.2 s under the earlier admission. The bug, its fix and its test are only in [a patch](../../experiments/admission/README.md).

**Found by** `bin/suite overload`, on 32 cores. The fix was tried only on the simulated runtime.

**Cause.** A team's speed is measured on the epochs that it has finished, which are as old as T. While the speed falls, it is therefore always too high, and the [rule](../admission-by-debt.md) still admitted half of it or more, so that a fault should refuse nothing.

**Fix.** A node that is refusing has no such aim. Once T is 5 s old, it takes that age or the debt, whichever is more, in units of 5 s, and divides its rate by the cube. It does not while a site is missing, or once T is 30 s old, since the backlog is then an outage's.

| Divisor | T's worst age in the test |
|---|--:|
| None | 22.1 s |
| The square of T's age | 16.5 s |
| Its fourth power | 14.8 s |
| The square of the greater of T's age and the debt | 15.5 s |
| Its cube | 13.8 s. Noise in the debt made it brake a steady overload too |
| **Its cube, but only once T is 5 s old** | 12.8 s |

**Test.** `AdmissionTest.theWatermarkStaysFreshWhileCountingGetsEverSlowerInAnOverload`, in which the capacity falls to an eighth in 20 s.
