# A burst with one new, valid token was refused as a flood of strangers

**Found by** CI, where `HostileClientTest.stalledBodiesHoldLittleAndTimeOut` got `503 overloaded`. Only the test was changed then, to use its token once beforehand. A review of the known bugs pointed that out.

**Cause.** Until a node has checked a token's signature, each request with it took one of its address's places for anonymous work.

**Fix.** Requests with the same token share one check and one place. The place is taken in the same step that announces the check, so no two requests can both take one, and a stranger whose address is full cannot make another address wait for a check that never runs. The test's workaround is gone.

**Test.** `SignOnTest.aBurstWithOneNewTokenSharesItsFirstCheck`.

**Cost.** A flood with one forged token waits for its check, and gets 401 where some of it got 503. The limit on connections bounds those who wait.
