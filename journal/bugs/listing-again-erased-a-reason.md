# Listing a number again erased a colleague's reason

Adding a listed number replaced its reason and its author, through the console and the API alike. So did pressing **Allow** off and on.

**Found by** trying the console in Chromium as a new user would.

**Cause.** `PUT` replaced the entry, and the button removed it without showing what it held.

**Fix.** The store keeps the entry, and adds a new reason as a line under the old one. The console reads both lists anew before a change, and asks before it removes a reason.

**Test.** `AlertsTest.listingANumberAgainKeepsWhatColleaguesWrote`, and `aColleaguesReasonStays` in `ConsoleSafetyTest`.

**Cost.** Reasons that exceed 200 characters together are refused. `DELETE` still removes an entry whole.
