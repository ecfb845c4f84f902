# Whose offset it is, and what counts as a replay

[Keeping Kafka's offsets in the cluster](kafka-offsets.md) ended the repeats of crashes. Testers then found more than a dozen ways around it, and nearly all were one of three questions that the source answered by guessing. These designs were weighed by reading, and only those marked as built were run.

## Whose offset is it?

| Option | Verdict |
|---|---|
| An offset belongs to the first name that moves it, and others get a 403 | Not built. Whoever comes first can block a group, and can claim any offset of format 11. The manual also told operators to run a source with their own token for a while, which would have needed a handover |
| A secret in the group's commit lets another name take over | Not built. It keeps the fencing between names, but the lanes would have to keep and check secrets |
| Each name has offsets of its own, and the group's commit says whose to follow | Built. No batch is ever refused for its owner, and the brokers' own access rules guard the handover |

The price is that two sources with different names are not fenced from each other. A stranger's offset is never followed, but it does make messages count as repeats. That is the safe side, and a replay under an operator's token needs it.

## May this message be a repeat?

The rule is now the same at every start. Messages are repeats up to the furthest that anybody may have saved, which is the log's end if that is not known. They are checked against the erasures *since* the group's own last batch, or against all if it has none.

| Option | Verdict |
|---|---|
| Check all messages up to the log's end at every start | Not built. It needs no cases, but a number that is erased during an ordinary outage would lose its later calls |
| Go by the messages' timestamps | It [failed before](bugs/offsets-that-went-back-undid-an-erasure.md) |
| Know a mirror by the group's commit | Built, but not enough. Most mirrors copy commits only one way, so the return looks like a restart |
| Suspect any other topic that the group has fed since | Not built. Five sites with a Kafka cluster each, and the default group, would suspect each other at every restart |
| Note each fresh beginning of a topic, and suspect one of the same name | Built, as `Openings`. Plain restarts note nothing, so independent sites seldom meet |

Two groups that both keep up overtake each other all the time. So a running source takes another's messages for repeats only if it is still behind them at its next look.

## The moment between the check and the stamp

| Option | Verdict |
|---|---|
| Check again before each attempt | Built first. It shortens the gap from hours to seconds |
| Let the lane check | Not built. A lane hears of another site's erasure no sooner than the source does |
| Let the erasure fence every lane | Not built. A lane that fails over or cannot be reached loses the fence |
| Let the source look again afterwards, and repeat the erasure | Not built. It needs the right to erase, and a crash in between leaves the number |
| A check takes a lease in the registry, and its batch may have no later stamp. An erasure that finds a lease waits for its end, and is made again | Built, as `ReplayLease` |

The lease is 5 to 7 s, since a lane may take 5 s to let a batch in. Erasures outside a replay pay one read of the registry.

## Is it the same log?

| Option | Verdict |
|---|---|
| Leader epochs alone | [They failed in five ways](bugs/kafka-log-went-back-unnoticed.md) |
| The last message's timestamp | Not built. Producers that stamp calls by the minute give many messages the same one |
| A short hash of the last message, and stop if it differs | Built first. A supervisor then restarts the source in vain until somebody resets it |
| Read the whole log again if it differs | Not built. Days of a carrier's calls would hold up the live ones |
| Also keep the last message of the epoch before, and go back to that | Built. Logs that differ within one epoch must have parted where it began |

An earlier page refused a checksum, because it would keep a trace of an erased number's call. Twenty bits cannot tell one pair of numbers among 10^20, and still miss only one change in a million.

One wrong guess was that a cut which Kafka does report can be trusted. A unit test with a returning replica showed that the cut may be the end of an *earlier* epoch, and then lies after the point where the logs part. Another showed the same for a restored broker that has restarted since.

## What a second tester found in the first version

| Find | Mend |
|---|---|
| An old source that was killed after the finalizing had a commit behind its offset, so a new one with another name read all since then again. Seen on real processes | The commit vouches for the nearest offset that is at least as far |
| A leader that is cut off from the controller goes on answering with its old epoch, which passed for a restored broker. Found by reading | The source stops only if it also cannot fetch its last message for a minute |
| `calls` and `calls.sms` passed for each other's mirrors. Found by reading | An opening names its Kafka cluster. Two sites' own clusters with topics of one name still cannot be told from mirrors, and the source keeps to the side that undoes no erasure |
| The repeat of a hub's erasure booked its work a second time. Found by reading | It takes the first one's steps, whose edges have mostly left by then |

## What it cost

One run on three sites of one node, 80 ms apart, shared six crowded cores with the broker. The release before was not timed beside it.

| From the source's start, with four partitions | Seconds |
|---|--:|
| A first start on 1.5M messages, all checked, which also filled the graph | 35.2 |
| A restart on 1.5M more, none checked | 10.7 |
| A replay of all 3M, all checked | 20.2 |

Ten numbers were erased during that replay, each with calls in every batch. Their replies took 7.5 to 11.5 s, and none of them came back.

The aim was a smaller source, and that failed. Its classes grew from about 2,100 lines to 3,100, most of it for the trail and the copy of the list.
