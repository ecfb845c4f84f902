# A token from a clock that was ahead outlived `revoke-older` or a restore

**Found by** a reviewer, from reading.

**Cause.** Both revoked by date, and a token's date comes from the machine that signed it.

**The first fixes** counted every false date that the cluster got to see against its token. The list noted when a token was listed before its own date, and a node refused a token that was dated over a minute ahead, and then revoked its id. That took two fields in the registry and a task on each node, and still missed a token that was signed on Monday, on a clock that said Friday, and first used on Saturday. It had the same claims as an honest one from Friday, so we called that a limit.

**The fix** is to give the two different claims. [The design](../token-issues.md) has the options. All of the above is deleted.

**Tests.** `TokensTest.revokingOlderTokensGoesByNoDate` and `TokenIssuerTest`. `CommandLineTest` revokes older tokens on real processes.
