# National numbers were misread again once their site's region had moved

After `tercet site take-region`, the site that had given its region up saved a Norwegian national number as an Indian one, and the command succeeded. A site that was added without a region did the same.

**Found by** a tester, on real processes.

**Cause.** [The check for national numbers](national-number-saved-as-another.md) took a site's countries from the regions that it had at the time. But its switches do not move with them.

**Fix.** The region that was founded at the site counts too, wherever it is now. A site with no country at all rejects digits without a `+`, until it is given `--region` or `--international`.

**Test.** `SiteCountriesTest`.
