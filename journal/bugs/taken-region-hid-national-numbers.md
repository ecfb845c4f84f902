# A site that took over a region saved national numbers as other people's

A site in Denmark had no region, and so rejected `20123456,40123456`. After `tercet site take-region` had given it Madrid's, it saved them as an edge between Egypt and Romania.

**Found by** a tester, on real processes.

**Cause.** Any region at the site was taken to say which country the site is in. But switches do not move with a region.

**Fix.** Only the region that was founded at the site says so. Without one, digits that lack a `+` need `--region` or `--international`.

**Test.** `SiteCountriesTest.soMustOneThatHasOnlyTakenOverARegion`.
