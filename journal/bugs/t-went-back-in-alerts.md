# T went backward in the list of alerts

After a count at one site, `/v1/alerts` at another had an older `watermark` in up to half of the pairs, by up to 500 ms.

**Found by** a tester, on real processes.

**Cause.** Alerts showed the T that their node had heard by gossip.

**Fix.** They confirm T with the quorum, as every default answer does.

**Test.** `AlertsTest.theWatermarkOfAlertsIsNeverBehindAnEarlierAnswer` in `engine`.

**Cost.** Listing, reading or editing an alert takes one more round trip to the quorum.
