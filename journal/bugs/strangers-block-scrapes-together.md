# Strangers at several addresses could make a node refuse scrapes

Callers without a token asked for large replies from two or more addresses, and read nothing. `/metrics` then got 429 for as long as they kept it up.

**Found by** a code review of [the fix for one stranger](stranger-blocked-scrapes.md).

**Cause.** A scrape has no token, so it shares its room for unread replies with every stranger, and whoever came first kept the room.

**Fix.** When that room is full, the oldest unread reply to a stranger is cut off, and the new one takes its place. A monitor reads at once, so its reply is not the oldest for long enough.

**Test.** `LimitsOnStrangersTest.soDoThoseOfStrangersAtSeveralAddresses`.

**Cost.** During such an attack, a slow download of the console's files can be cut off too.
