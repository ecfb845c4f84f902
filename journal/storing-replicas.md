# Replicas that only store

**This is a design. None of it is built.** [Replicas](replicas.md) describes what runs today. Figures marked (M) were measured, and the others are reasoned. [The plan](replicas-plan.md) has the checks and the order of work.

**Problem.** A part has four replicas, two at each of two sites. All four apply every change, hold it in memory, and rewrite every file. Yet only one at each site ever computes.
The other is there so that [a death soon after an outage](bugs/death-at-a-lone-shadow.md) does not stop T. For that it needs the bytes, and a bounded way to put them to use.

An earlier prototype, whose second replicas only appended logs, halved the time spent applying (M). It had no bound, since it would have replayed all that it had stored.

This page is about the graph. A part's second tally [goes on computing](tally-twins.md), so it needs no waking.

The bounds to keep are these. One death leaves T at most 8 s old, and two faults leave it at most 15 s old. The figures assume [the real size](layers.md#the-real-size) on ten machines of 24 cores and two drives.

## The states

What makes a replica *complete* does not change: an unbroken log, and for each shard an intact file whose epoch lies within it. A saved [layer](layers.md) only spares a replay.

| State | In memory | What it does | Counts as a copy | Can lead or answer |
|---|---|---|---|---|
| `LOADING` | | Fetches or repairs what it lacks | No | No |
| `STORING` (new) | Fences, and each shard's checksum | Appends the log and the credits, and keeps its files and layers recent | Yes | No |
| `WAKING` (new) | Layers, as they are read | Loads layers and replays the rest, while it goes on appending | Yes | No |
| `CATCHING_UP` | Layers and deltas | Follows, and applies | Yes | No |
| `READY` | Those, and a cache | Leads or follows | Yes | Yes |
| `DISAGREEING` | | Nothing, as today | No | No |

A replica in one of the states `CATCHING_UP` and `READY` is *hot*.

| From | To | When |
|---|---|---|
| A start | `LOADING` | Always |
| `LOADING` | `STORING` | It is complete. So every replica begins by storing, and a restart is a waking |
| `STORING` | `WAKING` | It is *wanted* |
| `WAKING` | `CATCHING_UP` | Every shard stands at the log's end |
| `CATCHING_UP` | `READY`, and back | As today (`Readiness`) |
| `WAKING`, or hot | `STORING` | It has not been wanted for a minute, and does not lead. It first saves its layers |
| Any | `LOADING` | It is no longer complete. A hot replica keeps its shards, since they may be the last copy of what a gap held |
| Any | `DISAGREEING` | Its checksum differs from another's |

A replica is **wanted** if any of these holds. Each node works that out from gossip, and a wrong guess costs memory or time, never an answer.

1. It comes first in the layout among its site's live replicas of the part.
2. One of the part's two sites has no `READY` replica besides this one. So *both* storing replicas wake when either hot one is away, and a second fault finds a hot replica waiting.
3. It has been unable to get a file or a layer that is due, for a minute. Awake, it makes its own.

A replica that is far behind copies the log before it wakes, unless no other is ready. A site of one node has one replica, which is always wanted. To hand a lead to the twin, the layout's order is changed, and the old leader goes on until the twin is `READY`.

## The bound on waking

A node's **debt** is the time that it would need to wake all its storing replicas:

```
debt = (bytes of saved layers + bytes of log after them) / the disk's rate
     + changes after the layers * the time to replay one / threads
```

The node keeps it under 5 s. If the second term is over 2 s, it renews the layers of the part with the most unsaved changes. If the sum is still too large, it has the shard with the largest layer rewritten early, but not before one entry in 50 has changed, which is today's rule.
If even that is not enough, status says how long a waking would take, and the replicas with the most debt stay hot. The same rule, with a debt of their own, makes hot replicas save their layers, which bounds a restart.

| One machine, with 256 storing shards and 1.8 billion changes since their files | Read | Processor time | Waking |
|---|--:|--:|--:|
| From the log alone, at 240 ns a change (M) | 24 GB | 430 s | 22 s |
| From layers, at 3 ns (M), and 200 million unsaved changes | 17 GB | 53 s | 5.3 s |

So the layers of a six-hour cycle just about fit two drives. With one drive the rule would halve the cycle. Woken layers take their memory from the caches, which is why hot layers may use only half of the deltas' share.

| Fault | Who counts next | T at its oldest |
|---|---|--:|
| A storing replica's node | Nothing changes for that part | |
| A hot replica's node | The other site's hot replicas. **No waking is on this path** | 5.2 to 6.9 s today ([M](failover.md), in memory) |
| A second fault, over 8 s after the first | A replica that the first fault woke | The same |
| Two at once, so that each site lacks some part of one duty | The replicas that wake | That, and 5 s: 10 to 12 s |

**The risk is the cold cache, and not the waking.** A copying shadow has no pages cached, and needs 1.4 reads a record where a warm leader needs 0.2. It must still count faster than real time, or T goes on ageing. Today's followers are as cold, but today a death leaves half of a team warm.
This has never been timed at size, and it is the first thing to measure. If it fails, the shadow's hot replicas keep half pages, and the memory saved here pays for them.

In all, a machine's layers and deltas then take 18 GB at a cycle of six hours, where today's take 30 GB at 2.2 hours. Memory times rewriting falls to about a fifth, or to a tenth if a taken file does not count as rewritten.
Saved layers add 12 bytes to the 19 that are written for a duty's record. With those counted, it is a third.

## Taking files, or rewriting alone

A storing replica's files must still be replaced, or its log could never be trimmed and erased numbers would stay. There are two ways, and **both are to be built**, behind one interface, with the loser kept in `experiments/`.

| | **Taking** | **Alone** |
|---|---|---|
| How | It copies its twin's new files and layers, within the site | One part at a time wakes without a cache, saves and rewrites what is due, and stores again |
| Processor time for a duty's record, at the real size | 0.04 µs | 0.4 µs: rewriting 0.3, and applying and packing the rest |
| The same for all storing replicas, for a record | 0.1 µs | 1.2 µs, of about 17 |
| Traffic into a machine at 2M records/s | 18 MB/s | None |
| Memory | None | One part's layers |
| A rewrite that goes wrong behind its checksum | Spoils both copies at that site. The other site's remain | Spoils one |
| [A replica that is behind](bugs/slow-recovery-beyond-memory.md) | Always gains, since it only copies | May still be limited by its rewrites |
| New code | Asking the twin to pack or rewrite, and copying a layer | Taking turns |

We expect taking to win. It must save a twentieth of all processor time on `settled` or `carrier`, without raising the p99 of acknowledgements, since copies share the lanes' network. Otherwise the independent copies are worth more.
"Alone" is needed in any case as rule 3 above, so little is wasted.

A taken file is checked as a copied one is today: its pages' CRCs, and its checksum against the log's next record. A taken layer is checked in the same way.

## A shadow that copies

Today a shadow site copies only while the home site [reads from disk](beyond-memory.md). Copying halves the pass, and adds 3 bytes a record between sites on `warm`, but 20 on `carrier` (M, in a prototype).

So it also copies while the home leaders' changes and credits come to under 4 bytes for each of their records, and computes again above 6, or when the link has no room. These two figures are first guesses. Lag is never a reason to copy, since [that lost](larger-epochs.md#what-lost).
The home leaders report the figure, so all parts decide alike. The shadow's first replica stays hot either way, and computes as soon as the home site lacks a part.

The prototype showed two faults that today's standing by may share: tallies read the shadow's late copies of credits, and the shadow's two replicas followed each other. So a hot replica follows the site that computes, a storing one follows its twin, and tallies prefer a leader.

## What is still compared

| Check | Finds | Today | Then |
|---|---|---|---|
| Running checksums, every 10 s | A log that differs | All four | All four. A storing replica decodes and sums each record, for 13 ns a change (M), so `Comparer` needs no new case |
| A rewrite's entries against that checksum | A wrong file, layer or delta | Four times | Once at each site, or twice if "alone" wins |
| Two computations of an epoch | A wrong pass | Every epoch, unless standing by | Every epoch while the shadow computes. While it copies, one epoch a minute |
| The scrub | Damage on the disk | All files | All files, and the layers |

For the sample, the shadow's team leads one epoch in the ordinary way, and its changes and credits are compared with the home site's. That also exercises the path that a death needs.
It finds a machine that keeps computing wrongly, but would miss over 99 in 100 single errors. The guarantees must say so.

## Restarts

| | Today | Then |
|---|--:|--:|
| Replaying a machine's logs | 350 s of processor time | At most two debts of 5 s |
| Scrubbing before `redundant` | 64 minutes | What is overdue, and the log since its last check |
| A rolling restart of ten machines | 11 hours | About 20 minutes, at 2 for each |

Each replica records on disk when each of its files was last read back. A new file is read back before it gets its name, and every shard gets one within six hours. So after a restart the shard files are nearly always verified already.
The record names each file by its epoch and fingerprint, and an old disk brings back old dates. It is only a cache: without it, everything is scrubbed as today.

Damage done while the node was down is then found by the next rewrite or routine scrub, as damage to a running node is. So `redundant` comes to mean "read back within the scrub's period".
Whatever *deletes* a copy, such as the end of a move, still waits for a reading by the present process.

## Erasure

An erased number can be in a layer, as an entry that came or one that went. A layer belongs to one shard file, counts as being as old as that file, and is deleted before that file is. A start deletes any layer whose file is gone, and any draft.
A layer over a file that was written after the erasure cannot name the number, since it holds only net edits since that file.

A storing replica gets each new file within about a minute of its twin, or wakes. So the seven hours for files and logs hold as they are. A node reports its oldest file as today, and a late copy delays "gone" but cannot make it false.

## Considered, and dropped

| Idea | Why not |
|---|---|
| Only the log, with a rewrite before the replay gets too long | A debt of 5 s would allow a cycle of about 80 minutes, with over four times the rewriting |
| Layers that replace the log | They would need repair, salvage and equal bytes on every replica. Six hours of log take a fifth of the files' room, which is the cheaper price |
| Reading layers page by page, with no waking | Each lookup would need a second read, just when the cache is cold |
| A shadow site at which both replicas store | A waking would be on the path of every death, and 8 s would not hold |
| Three replicas again | That is the bug which the fourth one fixed |
