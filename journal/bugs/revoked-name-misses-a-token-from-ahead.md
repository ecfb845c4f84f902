# Revoking a name misses an unlisted token from a clock that is ahead

A token was signed with a date one hour ahead, and was neither listed nor used. `tercet token revoke NAME --unlisted` succeeded, and every node still accepted the token.

**Found by** a tester, on real processes. The token was signed by hand with the cluster's key, as `token create` would sign it on a machine whose clock is ahead.

**Cause.** Listed tokens are revoked by their ids. For the others, a revocation holds the name and the cluster's time, and covers the tokens that are dated up to then. A token's date comes from the machine that signed it.
`token revoke-older` goes by dates too, for listed tokens as well.

**Still open.** Tokens can be signed without asking the cluster. So once its date has come, such a token cannot be told from one that was really created after the revocation, and those must work. Three ways were considered, and none was built.

- Refusing tokens that are dated in the future only makes the token's holder wait until that date. It would also shut out honest tokens whenever a node's clock is slow.
- Revoking a name for good would leave no way to give that name a new token.
- Accepting only tokens that `token create` has listed would close the gap. But it would shut out every unlisted token that exists, and the first token of a cluster is signed before the cluster runs.

**What to do.** Name a cluster when you run `token create`, so that the token is listed at once. Otherwise revoke it by its id with `--unlisted`, which depends on no clock. If the id is lost, [replace the token key](../../docs/security.md#replace-a-key-or-a-certificate).
A token that has been used is listed, and revoking its name again then ends it.

**Test.** `TokensTest.revokingANameEndsAnUnlistedTokenFromAClockAhead` shows the bug, and is expected to fail. `anUnlistedTokenFromAClockAheadStaysRevoked` and `revokingANameEndsAllItsTokensEverywhereAndNoLaterOne` test the remedies by id and by listing.
