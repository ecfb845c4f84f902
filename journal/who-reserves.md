# Whoever allocates also reserves

A request had filled a node's heap in one way after another: [rings and exports](bugs/reads-side-by-side-filled-the-heap.md), [unread replies](bugs/unread-replies.md), [a search for neighbours](bugs/near-filled-the-heap.md) and [a nested list](bugs/nested-list-filled-the-heap.md). Each fix had added an estimate at one caller. The code that allocated had no bound, so the next caller began without one too.

## Rows

One read of rows has at most one entry for each kB of the heap, at 64 bytes each. That is 360,000 entries on the least heap. The parts of a duty share that number, since the asker holds all their replies. `RowRoom` reserves it at the part, and again at the duty.

| Option | Why, or why not |
|---|---|
| Only shrink the first stretch of a row to the limit | The stretch doubles for every row that is still open, up to 262,144 entries |
| The asker splits its rows into lots that fit at their worst | A scan for rings reads 4,000 rows of about 100 entries with a limit of 4,096. That would be 46 lots on the least heap, each of which goes through the log of changes |
| The asker divides the room by its rows | Ordinary rows would be cut at 90 entries, and need several rounds |
| **The part counts what it has really taken** | Chosen. Ordinary rows come whole in one round. Each row gets an eighth of what is left, and at least one entry, so every row moves on. Askers already went on where a row was cut, so no call changed, and no format |

A question with candidates cannot be cut short, since its asker takes the reply for whole. A search for triangles therefore takes only as many neighbours in a step as could fit. A search for rings is refused, as it would have been a moment later.

A read of up to 128 kB reserves nothing. The queue is in order of arrival, so a page of contacts would otherwise wait behind the largest search.

**A wrong guess.** We took the bound for the whole fix. With it alone, the search that had ended nodes was answered 19 times in 90, and refused otherwise, on crowded cores. A duty that counts none of a hub's contacts still went through 16 million entries to learn that. The search now looks the counts up first.

## Routes

A `Route` reads no body unless it names a size. `Exchange.json` reserves three bytes for each byte as it arrives, counts the tokens, refuses more than 100,000, and reserves 64 bytes for each. The longest legal list then takes 14 MB, which fits into one token's half on the least heap.

A route runs 4 requests of an analyst's token at a time, or 16 of another, unless it says that it has a quota of its own. The others wait for their turn, so a burst is slower but is not refused. Each route has its own turns. With one queue for all, sixteen orders that wait for a quorum would have held up the operator's status.

| Option that was not taken | Why |
|---|---|
| Stream the list, and stop at entry 10,001 | It mends one route of eleven |
| Limit the depth | A flat array of empty objects is still over twenty times its text |
| Make every route name its quota | A new route is then safe only if its author chooses well. With a default it is safe if the author does nothing |

A reply's text used to be made first and reserved afterwards, and not at all for a change or an operator. It now reserves as it grows. If there is no room, a question is refused. A reply that cannot be refused is counted to its end, and then made again straight into the socket.

## What remains

The sizes are estimates, and were not measured one by one. `LeastHeapTest` checks their sum: it asks every route of `openapi.json` at its limits, 16 at a time, on the least heap. The objects that a reply is made of, and the rows of one epoch's changes that a read of the past keeps for its candidates, have only their counts as a bound.
