# T went backward in the list of alerts, and in a new watch

After a count at one site, `/v1/alerts` at another had an older `watermark` in up to half of the pairs, by up to 500 ms. And a default watch at a site that was cut off began before the majority's answer.

**Found by** a tester, on real processes.

**Cause.** Alerts showed the T that their node had heard by gossip. A watch turned to local answers without being asked.

**Fix.** They confirm T with the quorum, as every default answer does. So does the first event of a watch, and the Java client now turns to `consistency=local` by itself.

**Test.** `AlertsTest.theWatermarkOfAlertsIsNeverBehindAnEarlierAnswer` in `engine`, and `WatchTest.beginsWithoutAQuorumOnlyIfItAsksForLocalAnswers` in `http`.

**Cost.** Listing, reading or editing an alert takes one more round trip to the quorum. A default watch cannot begin or resume at a site that is cut off.
