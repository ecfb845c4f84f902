# Two keys wiped a colleague's verdicts

**Found by** a tester, in Chromium against real processes. `X` and `t` in the folder Benign reopened and took all of its alerts, with no question.

**Cause.** Taking and giving also set the state to open, and only verdicts were guarded in a change of many alerts.

**Fix.** Such a change skips closed alerts, and asks before it takes open ones from a colleague. An alert's tick also ends when its own buttons change it, or when no ticked alert is listed any more. Such a hidden tick used to take the next key from the open alert.

**Test.** `ConsoleEditsTest`, in the steps `aBulkChangeSparesVerdictsAndAsksAboutColleagues` and `aTickEndsWithItsAlert`.

**Cost.** Closed alerts are reopened one at a time.
