# The console showed the past as the present

An alert and its report said that no member had another contact, beside a member who had two. A subscriber's panel stood still under the live badge, and so did the lists and the rates when they could not be refreshed.

**Found by** trying the console in Chromium as a new user would.

**Cause.** An alert's reason is written once, and the rest was read once or kept after a failure. None of it carried a date.

**Fix.** The reason is dated, and the members' contacts are dated and refreshed. The panel says that it is a snapshot, and when it is out of date. A list says since when it has not been refreshed, and a stale rate is removed.

**Test.** `ConsoleSafetyTest`, in `whatWasTrueOfTheRingIsDated`, `aSnapshotSaysThatItIsOne` and `aListThatCannotBeRefreshedSaysSinceWhen`.

**Cost.** An open alert makes a look-up every 10 s, and an open subscriber one every 3 s.
