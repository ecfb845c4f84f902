# Another application's token exported the graph and erased a number

**Found by** a tester, on real processes, with a provider of the tester's own and with Keycloak. An access token that the provider had given to a wiki was accepted under its user's name and role.

**Cause.** The library checks only that our client is among a token's audiences, and leaves the rest to its caller. Keycloak lists every client in which the user has a role. OpenID Connect Core 3.1.3.7 demands the refusal of a token with audiences that the client does not trust.

**Fix.** `SignInClaims` refuses a token that names any other application, as an audience or as its holder. Providers name the holder in `azp`, `client_id`, `appid` or `cid`. It also refuses one that calls itself an access token.

Demanding one of our own nonces in every bearer token was considered. It would not replace this check, since another application chooses its nonces freely, and it would refuse the plain ID tokens that the manual allows.

**The fix was too strict.** Zitadel always adds its project to the audiences, and cannot be set not to, so nobody could sign in with it any more. What makes a token another application's is who it was given to. A token with further audiences is now taken if its claim `azp` names us. `client_id` does not do for that, since Zitadel's access tokens have it too. For a provider that leaves `azp` out, `other_audiences` lists the ones to trust. That setting alone would have been closer to the standard's words, but every such deployment would have stayed locked out until somebody found it.

Two smaller mismatches were mended with it. A token that points to its groups with `_claim_names` was told that it is in no group, and now gets the real cause. We do not follow the pointer, since that needs an access token and a further host. Tokens signed with EdDSA were refused, because Nimbus verifies those only through Google's Tink, and its validator of ID tokens has no place for another verifier. `IdTokenCheck` puts the library's own parts together, and gives that one signature to the JDK.

**Test.** `SignOnTest.onlyAnIdTokenThatWasGivenToThisApplicationIsAccepted`, and the three after it. The provider is a stand-in, and no real Zitadel or Entra was tried.
