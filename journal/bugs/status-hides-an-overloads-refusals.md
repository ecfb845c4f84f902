# Status did not say that an overload was being refused

**Found by** a tester, in Chromium against real processes. Batches got 429, while Operations said only that counting was behind, and that the fullest queue was under 1%.

**Cause.** `shortages` in status listed full disks and buffers. A lane that refused because counting was behind told nobody but the sender and its own metrics.

**Fix.** A lane's report says whether its leader has refused a batch for that reason in the last five seconds, and status at every node names the site. The console, `tercet status` and the log show that like any shortage. `status --wait` does not wait for it to end, since that is up to the producers.

**What failed.** The console first got only a sentence saying that records may be refused while counting is behind. It could not say whether any were, and said nothing of refusals that keep T fresh.

**Test.** `ShortagesTest.statusSaysThatAnOverloadIsBeingRefused`.

**Cost.** One byte at the end of a lane's report, which a node of format 9 skips.
