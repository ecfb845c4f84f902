# Sign-on accepted access tokens that were not marked as such

A provider's access token signed its holder in, if it named Tercet as its client and among its audiences. Another service for which it was meant could so act as that person.

**Found by** a tester, on real processes, with a provider of the tester's own.

**Cause.** The check knew only the marks `typ`, `token_use` and `at+jwt`, which many providers leave out. Allowing [a second audience](another-applications-token.md) had opened the way for other services' tokens.

**Fix.** A token that has `scope`, `scp` or `scopes` counts as an access token. A provider may put those into its ID tokens too, so there are two exceptions. One is a token with `at_hash`, which only an ID token has. The other is a token for Tercet alone, of a sign-in that Tercet began and whose first token had a scope as well.

| Option that was not taken | Why |
|---|---|
| Accept any token with Tercet's own nonce | A provider may copy the nonce into the access token, which another service then holds |
| Demand that nonce of every token | Programs that get an ID token from the provider themselves would stop working |
| Refuse a second audience again | Nobody could sign in with Zitadel |

An access token with no mark and no scope cannot be told from an ID token. No real provider was tried for this change.

**Tests.** `SignOnTest.onlyAnIdTokenThatWasGivenToThisApplicationIsAccepted` and `aProviderMayPutTheScopeIntoItsIdTokensButNoAccessTokenRenewsASignIn`.

**Cost.** A provider that puts a scope and a second audience, but no `at_hash`, into its ID tokens needs that audience in `other_audiences`.
