# A case swallowed the ring among its members

It showed in three ways. A case on twelve strangers was closed as benign, and when they all called each other nothing was raised. A ring in an open case gave no event, and if the case was full, some of the ring's members were in no alert. And a ring that a case had taken in was retold as closing nothing, once one link got an earlier date.

**Found by** a tester, on real processes, with no fault.

**Cause.** A case is stored as an alert, and a scan gives a ring to the alert that has most of its members. The rules for that assume that the alert already holds the ring, and that people have been told of it. So only new members counted as news. A case's links also have no stamps, and they were kept in place of the scan's.

**Fix.** A case takes in no ring, and becomes no part of another alert. The ring gets an alert of its own, with every event. A closed case is still reopened by a number that joins most of its members, since its verdict does not cover that number.

| Option that was not taken | Why |
|---|---|
| Reopen a closed case, announce an open one, let a ring that does not fit go, and prefer the scan's links | That is four rules for one mistake. The case would also describe a ring of ten above a hundred members |

Nothing that is stored changes. A case that an earlier release gave a score keeps it, and is known by its fingerprint. A backup drops that fingerprint, so after a restore such a case counts as a ring's alert.

**Tests.** `CasesTest`. `SlowRingsTest.aSlowRingInACaseGetsAnAlertOfItsOwn` replaces a test that demanded the old behaviour.

**Cost.** An analyst who has opened a case on a ring gets that ring's alert too.
