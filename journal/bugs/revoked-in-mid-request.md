# A revoked token still saved the batches that it had begun

A batch began with empty lines, its token was revoked, and its records came a minute later. They were saved and counted. A body can be kept open for over an hour in that way.

**Found by** a security review, on real processes.

**Cause.** A token was checked once, before the body was read.

**Fix.** It is checked again after every read from a body, and before a question is answered. The reply to a change is always sent, since the change has been made by then.

**A gap in the fix.** A code review found that a list's DELETE, which has no body, was still carried out if its token was revoked while it waited for its turn. Every request is now checked again when its turn comes.
`LimitsOnStrangersTest.aChangeWithoutABodyIsNotMadeIfItsTokenWasRevokedWhileItWaited` shows it.

**Test.** `LimitsOnStrangersTest.aBatchThatEndsAfterItsTokenWasRevokedIsRefused` and `aQuestionIsNotAnsweredAfterItsTokenWasRevoked`.
