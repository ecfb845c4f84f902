# The inbox showed "+undefined and -1 more"

That was the row of an alert whose members had all been erased.

**Found by** a tester, in Chromium.

**Cause.** The row took it for granted that an alert has a first member.

**Fix.** It says that all members were erased.

**Test.** `ConsoleEditsTest`, in its step `anAlertWhoseMembersAreAllErasedSaysSo`.

**Cost.** None.
