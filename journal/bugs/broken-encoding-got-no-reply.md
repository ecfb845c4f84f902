# A body in a broken encoding got no reply

**Found by** a security review, on real processes, with a broken UTF-32 on the routes for alerts and lists.

**Cause.** Jackson reports that with a plain `IOException`, which the router took for a client that had gone.

**Fix.** The body is in memory by then, so every such failure is a 400.

**Test.** `LimitsOnStrangersTest.aBodyInABrokenEncodingGetsAnError`.
