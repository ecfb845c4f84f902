# A revoked sign-in went on

**Found by** a tester, on real processes. `tercet token revoke NAME --unlisted` reported success, and the person's look-ups still got 200, also after a renewal. Either the name had an `ø`, or the provider's clock was 45 s ahead.

**Cause.** A sign-in's name has such letters written as codes, and the revocation stored the name as it was typed. And a sign-in was dated by the provider's clock, while a revocation is dated by the cluster's.

**Fix.** One function now writes a name for both, and makes the two Unicode spellings of a letter such as `å` the same. A sign-in's name matches in any case. At first that missed `Åse` for `åse`, whose codes differ, which a tester found. A text that no token can have is refused.

The node that begins a sign-in puts its own time into the nonce, which the provider signs. The sign-in's date is the earlier of that and the provider's `auth_time`. A token without such a nonce is dated a minute before its `auth_time`, which is as far as the clocks may differ.

Two simpler fixes were rejected on paper. Taking that minute off every sign-in would lock everybody out for a minute after `revoke-older` or a restore. Measuring the provider's offset from a fresh token works only at the node that sees the token while it is fresh.

A user can change the nonce on the way to the provider. That gains nothing, since a revoked person may sign in again anyway, and a thief of a session cannot begin a new one.

The same reading found two more gaps. `revoke-older` went by the caller's date, which for a sign-in may be hours old, so a sign-in may no longer give that command. And after a sign-out, only the same tab asked the provider for a new password. Every tab of the browser now does.

**Test.** `SignOnTest.aSignInIsNotDatedAheadByItsProvidersClock`, `aNameIsRevokedAsItIsSpelt` and `aSignInCannotRevokeOlderTokens`, and `RevocationTest.aSignInIsRevokedByItsNameInAnyCase`.

**Cost.** Somebody who is at the provider's page while their name is revoked must sign in once more.
