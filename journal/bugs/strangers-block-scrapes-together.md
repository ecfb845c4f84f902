# Strangers at several addresses can make a node refuse scrapes

Callers without a token ask for large replies from two or more addresses, and read nothing. `/metrics` then gets 429 for as long as they keep it up. Callers with a token are not affected.

**Found by** a code review of [the fix for one stranger](stranger-blocked-scrapes.md).

**Cause.** A scrape has no token, so it shares its room for unread replies with every stranger.

**Still open.** Room of their own for the monitors' addresses was not tried.

**Test.** `LimitsOnStrangersTest.soDoThoseOfStrangersAtSeveralAddresses` is expected to fail.
