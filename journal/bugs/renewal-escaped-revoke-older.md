# A renewed sign-in escaped `revoke-older`

A test against a mock provider found that after `tercet token revoke-older`, an earlier sign-in worked again once its ID token was renewed. That revocation goes by a token's date, and the date was the ID token's `iat`, which each renewal moves on.

A sign-in's token is now dated by `auth_time`, as its mark already was. One whose provider omits that claim, against the standard, counts as older than every revocation. `SignInTest` renews after such a revocation.

The same test found that people with names such as `o'brien` or `bjørn` could not sign in. Such characters are now written as their codes.
