# A provider's change of keys made renewals fail without a reason

**Found by** a tester, on real processes, who attacked the change that ties each renewal to its sign-in's first token. Once the provider had withdrawn its old key, a renewal got "503, cannot use the sign-in provider: null" for about 25 s, and only then a 401.

**Cause.** The first token's key was missing, so the library wanted to fetch the keys again, and its own rate limit forbade that. We took the refusal for a provider that is out of reach.

**Fix.** A node remembers the first tokens that it has verified, so their sign-ins go on there. At any other node, the latest token is checked first. If the keys at hand verify it and lack the first token's key, that key has been withdrawn, and the person is told at once to sign in again.

**What we rejected.** Nodes could remember keys for the 12 hours of a sign-in. But a provider also withdraws a key because it has leaked, and the first token gives the name and the date that revocations go by. Our first fix only made the refusal prompt and clear, and the tester's script still failed.

**Test.** `SignOnTest.aSignInOutlivesItsKeyWhereItIsKnownAndIsElsewhereToldToBeginAgain`.

**Cost.** One more cached token for each sign-in.
