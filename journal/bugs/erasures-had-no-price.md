# Erasing one hub, or a list of numbers, made T minutes old

On twenty machines, the erasure of a number with 4.7 million contacts made T 244 s old, and every site went two minutes without an acknowledgement. On one machine a hub of 1.2 million made T over 30 s old.
So did a caller who sent lists of 1,000 numbers with 900 contacts each, every request after the reply to the last.

**Found by** two testers, on real processes.

**Cause.** An erasure took a step for 25,000 contacts, whatever their departures cost, and as if no other were under way. A departure is an intersection: each of the contact's own contacts is searched for in the hub's row. The earlier tests had only hubs whose contacts had no others.

**Fix.** An erasure is [priced, and books its share of each step](../erasure-price.md).

**Test.** `ErasurePriceTest`. Before, T was 16 s old there for one hub, and 28 s for twelve at once. On real processes, the lists now leave T at most 1 s old, and the hub of 1.2 million is given 486 s.

**Cost.** A hub on an ordinary graph takes some twenty times as long to leave, and an hour at most. A fourth large erasure is refused until one of three has ended. An erasure of over 100 contacts takes about five more round trips between sites.
