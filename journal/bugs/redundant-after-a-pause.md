# A node that woke from a pause said `redundant` while another was dead

**Found by** a tester, on real processes. It lasted for under a second.

**Cause.** The reports that had been sent at the start of the pause were waiting in the node's connections. It read them on waking and took them for new, so a node that had died since then seemed alive.

**Fix.** For 2 s after a start or a pause, a node already draws no conclusion from the others' silence. Now it does not vouch for them either, and says so among the repairs.

**Test.** `RedundancyTest.aNodeThatWakesDoesNotVouchForOneThatDiedMeanwhile`.

**Cost.** A node's status is not `redundant` for 2 s after any pause of 0.75 s or more, also if nothing is wrong.
