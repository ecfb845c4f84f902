# The log: a list of ledgers, and how it ends

A lane needs a log with one writer, two sites under every acknowledgement, and a new writer within seconds. BookKeeper
gives fenced ledgers. It does not give a safe way to find a ledger's end: with two copies, its own recovery believes
one "no such entry", and in our spike a bookie with a disk 8 s old cut 319 of 548 acknowledged entries without an error.
Its takeover also took up to 11.6 s, much of it waiting for a session to expire. So `modules/protocol/replicated-log` uses ledgers as plain
storage and decides the rest itself.

All times here are virtual milliseconds on the fake network, which has delay and bandwidth but no CPU cost. They are the
quantities that the named tests assert on, so `mvn test -pl modules/protocol/replicated-log,modules/protocol/ingest -am` reproduces them.

## Where a ledger ends

A bookie that has restarted never says "absent" again, only "unsure". The end is the first entry that a fenced bookie
never had, or that all are unsure of, leaving aside those at retired sites and a [spare](bugs/death-beside-a-restart.md) that is down and being removed. Otherwise the
takeover waits. The price: if one of the three is dead and the others have restarted, the lane [stands still](bugs/absent-spare-stops-a-lane.md) until
the dead one is back. Bad disks under every copy of one ledger can still lose data, which [a bookmark in the registry](bugs/every-copy-of-a-lane-is-old.md) shows, but for the last second.

Each bookie is asked by its own task, so the dead one costs nothing. The unconfirmed tail is copied to the new ledger
before anything is served, since an entry that was found on one disk has one copy.

## Changing ledgers without the registry in the way

The first design switched by compare-and-set: stop the old ledger, write the document, go on. On paper that stalls every
roll for a registry write (93 to 269 ms in the spike). Worse, when that write's outcome is unknown the writer may use
neither ledger, so an election at the wrong moment stops a healthy lane. We did not build it.

Instead the document lists the next ledger *beside* the present one, which goes on working meanwhile. The switch is
then local: entry 0 of the new ledger says where the old one ends. A takeover fences both and believes the last one
that was used. Every write of the document is the writer's whole state with its own random token, so a write in doubt is
simply repeated, and one that lands late is either recognised or stale.

A roll sends the entries in flight a second time, so those few wait up to one more round trip. Letting them finish in
the old ledger would avoid that, but then a takeover needs the old bookies even after a move away from them.
A move away from a slow ledger [withdraws large batches](bugs/uplink-that-has-just-narrowed.md) instead of sending them again.

A takeover also *claims* the document, at the same time as it fences. Without the claim, a live old writer could move
to a fresh ledger in three round trips and always beat a takeover of five. That matters for a retired site that reappears.

| Case | Round trip | Result | Test |
|---|---|---|---|
| Takeover, the writer's bookie dead | 250 ms | 1,369 ms | `aTakeoverDoesNotWaitForTheDeadBookie` |
| Power loss of an owner until a batch is acknowledged | 40 ms | 1,845 ms | `aBatchRidesOutATakeover...` |
| Slowest confirmation, rolls included | 40 / 250 ms | 78 / 513 ms | `theWriterLeaves...`, `tenMinutes...` |
| Slowest confirmation, partner paused / starved, before [slow bookies got more time](striping.md) | 40 ms | 1,842 / 1,955 ms | `theWriterLeaves...` |
| Bytes to the partner site, per encoded byte, without references | | 2.007 | `aRecordCrossesToThePartnerOnce` |
| The same, when it reads its own copy | | 1.007 | the same |

## A wrong guess: a fixed read-ahead

Reading 96 entries ahead suits batches, and is hopeless for the small entries of the receipts log. A new owner whose
local copy is gone must read hours of those over the WAN before it can take a batch with a producer. Nothing shorter
than an hour of virtual time shows it. Now the read-ahead is 8 MB or 1,024 entries, and receipts are saved every 2 s
into segments of 30 minutes, rather than every second into segments of ten.

| From the far copy only | Before | After |
|---|---|---|
| Owner lost after an hour, until a retry is answered (165 ms) | 10,187 ms | 3,764 ms |
| Ten minutes of a lane, 12,000 records (250 ms) | 33,154 ms | 9,226 ms |

## Do the fault tests see anything?

`LogFaultsTest` has rival writers under pauses, cuts, crashes and a disk that goes back in time. `LaneFaultsTest` holds
every reply to producers against what each node's feeds gave. `-Dseeds=N` runs more. We planted four bugs:

| Planted bug | Seeds that failed |
|---|---|
| The recovered tail is not copied | 15 of 15 |
| One "unsure" ends the ledger | 0 of 15 at first, then 2 of 15 |
| A new owner skips the receipts that were not copied yet | 3 of 5 |
| A new owner serves the open epoch from memory alone | 2 of 5 |

The second is the very trap that the design exists for, and the test missed it: the rolled-back node was always still
down during the takeover, so the good copy answered first. It now often restarts at once.
