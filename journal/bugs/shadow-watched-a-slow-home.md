# A shadow site that stood by did not help a home site that was losing ground

**Found by** a code review, and shown on the simulated runtime. With a graph beyond memory and reads of 5 ms on one node, T became 46 s old. With reads of 50 ms it stayed fresh. Two tries on real processes did not show it.

**Cause.** The shadow site took over once the duty had finished no epoch for 5 s. Any finished epoch began those 5 s again, however long it had taken.

**Fix.** An epoch makes up only for the time that it covers. The shadow site computes once the duty has lost 5 s in all, and goes on until that is made up.

**Test.** `SlowHomeTest`.

**Cost.** Shadow sites compute more often when a graph beyond memory is overloaded, and then take reads from the duties whose home they are. That was not measured.
