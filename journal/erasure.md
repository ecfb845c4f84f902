# Erasure

An erasure is a record in a lane, so it is durable like a batch and has an agreed epoch. Every part of every duty gets it. The part with the row lists its edges, sends each to its smaller end's part, and they take an ordinary pass of departures.

## Hubs

Five million departures in one epoch would hold T for a long time. The reply must say when they will be done, so the node that takes the request asks the tally for the number's contacts, and puts the number of steps into the record.
An old count only makes steps longer. Each contact's step comes from a public hash. Ranges of contacts would spare reading the row at each step, but their bounds could not be told in the reply.

Records that come between the steps must count as usual. Their edges are noted as *spared* in a row of the agenda, at the part that gets those records and later decides the departure, so this takes no message.

One run erased a hub of 5,000,000 contacts and 500,000 triangles, on three local sites of one node each and a very busy machine. It took its 99.5 s, and the counts were exact. Meanwhile T was 0.5 s old at the median, and 2.0 s at worst.

## Is it gone?

Searching every file for a number would read the whole cluster for each question. But every kind of file is replaced in time anyway, so each node reports how old its oldest is, and one stamp answers for all erasures.
The tests do search, at every bit of every file, and first show that the search finds the number in each kind of file.

Bookies were the surprise. Deleting a ledger frees nothing until the journal and the entry log that hold it are full, and a quiet bookie never fills them. BookKeeper has no call to end them, so each bookie writes 66 MB of zeros every hour.
The first version wrote them to a ledger that was already deleted. It stopped after 14 entries, at about the time of the next garbage collection, and never wrote again.
The second waited for all older files to go, but a file that compaction has filled with live receipts stays for hours. Now only files with a deleted ledger must go, and compaction takes them however small that is. 
The third deleted the zeros while some were still in the write cache, which then dropped them, so the entry log stayed just short of full. The fourth filled only one file, and BookKeeper's collector overlooks the output of a compaction until a later entry log has ended.
Only tests with real bookies could see any of these.

## The list

Restoring a backup needs a list of later erasures, and a list of numbers would be the one place where they never leave. So the registry has salted hashes, and applying the list again reads every subscriber.
That is a pseudonym and no more, since numbers can be guessed.

## Three writes

The lane, the alerts and the list are three writes, and the node may die between them. At first we relied on the client to send the erasure again.
If it did not, the edges left and the alerts kept the number. Worse, the list came before the alerts, so `tercet erasures` could then call the number gone.

| Option | Against |
|---|---|
| List the erasure first | One that the lane then refuses would be reported as done |
| Keep the lane until the alerts have it | A lost page of alerts would fill the lane, and stop ingest |
| **Keep the lane until the list has it, and let the alerts follow the list** | The list has only fingerprints, so the store must be searched by hashing |

The node that takes the request now writes the list last. Five seconds after the lane has saved an erasure, the lane's leader looks for it there. If it is missing, the leader adds it and marks it as interrupted.
Until then the receipts' mark stays behind it, so that a successor finds it too, at the price of reading a few more seconds of the lane. Trimming needs the registry anyway, so ingest depends on nothing new.
Once the scans for rings have passed a marked erasure, a site leader hashes every number that the alerts name, and every run of digits in their notes. No node reports its alerts as purged before that.

`PurgeTest` cuts the node's power between the writes, hides the pages of alerts, destroys labels, rolls a disk back, retires a site and moves parts. It searches every file the moment that the cluster says "gone".

## Planted bugs

Thirteen mistakes were planted one at a time in erasure, backup and trimming, such as a purge that overlooks change logs, a lane that lets an unlisted erasure go, and BookKeeper's usual threshold for compaction.
The tests noticed all but two: a purge that overlooked `set-aside/`, and an erased hub that stayed on the list of hubs. `PurgeTest` was changed for both, and now fails on them.

## Under load

One run had three local sites of one node each on a very busy machine, with real bookies, `erasure_s` 300, `history_s` 35 and a retention of 60 s. `tercet load --rate 20k` ran for 330 s, with one erasure and two backups.
Once every kind of file had been replaced, `purged_through` trailed the present by 89 to 176 s, mostly behind the tallies. The bookies' folders stayed between 291 and 502 MB in all. `tercet verify` found all 110,674 counts right.
