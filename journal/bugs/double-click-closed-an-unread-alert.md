# A double-click closed an unread alert

The second click on **Next alert** marked the next one as benign. One on **Take** handed the alert back, and one on **Fraud** reopened it.

**Found by** trying the console in Chromium as a new user would.

**Cause.** The first click put another button under the pointer, and that took the second.

**Fix.** The page ignores the second click of any double-click, and an alert's buttons rest when their meaning changes. [The journal](../console.md) has the options.

**Test.** `ConsoleSafetyTest`, in `aDoubleClickIsOneClick`.

**Cost.** Two clicks at one place must be 600 ms apart.
