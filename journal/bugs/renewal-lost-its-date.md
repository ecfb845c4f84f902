# After one `revoke-older`, every renewed sign-in was refused

**Found by** a tester, on real processes. Somebody who first signed in after the revocation got 200, and 401 from the first renewal on.

**Cause.** Each ID token was dated by its own `auth_time`, and by 0 if it had none. The standard lets a provider leave that claim out of a renewed token. Some providers do the opposite, and give a new one at each renewal, which undid a revocation.

**Fix.** A sign-in's id, name and date come from its first ID token alone. The node puts that token before the refresh token and before each renewed ID token, with a `~` between, and checks both signatures and that both are about one person. Nodes still keep no state. A revoked sign-in is not renewed, so nobody can get a later ID token and show it by itself.

A tester then saw that two tokens with hundreds of groups no longer fit into a request's head. A pair of over 12 kB is therefore replaced by its latest token, which is dated by its own `auth_time`. For such users, the bug remains with a provider that drops or moves that claim.

Refusing such providers would have been less code, but they keep the standard.

The first token needed a limit to its use, and the request for a sign-in already asked for 12 hours, which nothing checked. A sign-in now ends after that time.

**Test.** `SignOnTest.aRenewalIsTheSameSignInWhateverItSaysOfItsBeginning`, `aRevokedSignInIsNotRenewed` and `aSignInLastsTwelveHours`. `SignInTest` used to renew a revoked sign-in and see the new token refused. It now sees a renewed token refused, and the next renewal too.

**Cost.** A renewed bearer token is twice as long, and takes two checks of a signature when a node first sees it. People sign in again after 12 hours, once after the upgrade, and when the provider withdraws the key that signed their first token.
