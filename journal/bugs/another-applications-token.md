# Another application's token exported the graph and erased a number

**Found by** a tester, on real processes, with a provider of the tester's own and with Keycloak. An access token that the provider had given to a wiki was accepted under its user's name and role.

**Cause.** The library checks only that our client is among a token's audiences, and leaves the rest to its caller. Keycloak lists every client in which the user has a role. OpenID Connect Core 3.1.3.7 demands the refusal of a token with audiences that the client does not trust.

**Fix.** `SignInClaims` refuses a token that names any other application, as an audience or as its holder. Providers name the holder in `azp`, `client_id`, `appid` or `cid`. It also refuses one that calls itself an access token.

Demanding one of our own nonces in every bearer token was considered. It would not replace this check, since another application chooses its nonces freely, and it would refuse the plain ID tokens that the manual allows.

**Test.** `SignOnTest.onlyAnIdTokenForThisApplicationAloneIsAccepted`.

**Cost.** A provider that puts further audiences into our own ID tokens must be set not to. The refusal says why.
