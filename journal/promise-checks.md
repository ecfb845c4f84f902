# The list of promises, and its latest check

This is everything that the README and these documents promise, listed by testers who did not write the system. Every check is made against this list. Promises may be added to it, and none may be weakened.
[Guarantees](../docs/guarantees.md) explains the main ones, and [known issues](../docs/known-issues.md) says which are broken today.

A check starts ten nodes as separate processes at the five reference sites. It records every request and reply of producers and analysts while nodes fail under load, recounts the graph, and judges the record.
Its program is not in this repository. `bin/checker` does the same for the main promises.

A stale T is excused only from the moment at which a site is down or cut off until T has caught up: for at most five minutes after its return, 30 s after its retirement, or a minute after a step of the clocks.
Nothing else is an excuse, whatever the other documents leave out.

## The checks

| Commit | Runs | Result |
|---|---|---|
| `789b7753` | 17, at 15,000 to 40,000 records/s. They had kills, pauses, cuts, splits, losses of power, wrong clocks and overloads; empty, old, damaged, full and hanging disks; TLS, a graph beyond memory, retirements, changes of plan, retention, erasures and a restore | No batch was lost, no answer was wrong, and T never went back. Freshness and service were broken, as marked below |
| `5ca52b65` | One, of 9 million records. A lane's leader died beside a restart; a site was retired, and a voter died beside another's restart; then came random faults, two at a time | No batch was lost, and 21,686 answers were exact. T was at most 9.6 s old without an excuse. Promises 32 and 41 were broken, first in the random part, while two of the four remaining voters were out. The later breaches of those two were [looked for again](bugs/gaps-with-a-site-retired.md) on the simulated runtime, without cuts of links, and not found there |
| `01a97901` | Six, at 25,000 records/s, with random faults, TLS, hanging and damaged disks, losses of power, and a change of triples beyond memory. One also had both clients, the command, Kafka, a webhook and tokens | No batch was lost, 118,000 answers were exact, and T never went back. Promise 41 was broken in two ways, both fixed since. Promises 29 and 42 were broken on saturated cores: see [rings](bugs/rings-arrived-stale.md), [replies](bugs/busy-node-replied-late.md) and [a T that is stale again](bugs/fresh-and-stale-again-after-a-stop.md). Overloads, retention, wrong clocks and restores were not tried |
| `004d7faf` to `d2753e8d` | Ten. Seven were at the first commit, with a death at a shadow site, a death beside a restart, lost voters, an overload, wrong clocks, a restore, retention, erasures, random faults and a node that paused again and again. The others had bad disks, stops of all nodes and retention | No batch was lost, over 100,000 answers were exact, and T never went back. The pausing node broke promises 29, 32 and 41, which is [fixed](bugs/stuttering-leader.md). Promise 29 was broken in three more runs, and 41 and 42 in one of them, on busy cores. See [the known issues](../docs/known-issues.md) |
| `c041d34e` to `794260c9` | Seven, at 25,000 records/s, with 93 million records. They had kills, pauses, cuts, lost voters, a retirement, resends, large batches, a change of triples, bad disks, stops of all nodes, an overload and random faults | No batch was lost, 125,837 answers were exact, and T never went back. Only promise 29 was broken, once: T was [15.4 s old after a stop of all nodes](bugs/fresh-and-stale-again-after-a-stop.md), on saturated cores. Retention, wrong clocks and restores were not tried |
| `8910f340` | Four, at 25,000 records/s, with 20 million records. They had resends, a retirement, retention, erasures, wrong clocks, a restore, a death beside a restart and lost voters | No promise was broken. 49,801 answers were exact, and T was at most 7.8 s old without an excuse. Overloads, bad disks, stops of all nodes, changes of triples and random faults were not tried |
| `b31f5d3f` | Six, at 25,000 records/s, among them an overload, a change of triples up to its switch, a graph beyond memory and random faults. Their records were not kept | No batch was lost, and 120,915 answers were exact. Promise 29 was broken in three runs, 41 in one and 45 in one. The breach of 41 is [fixed](bugs/receipts-left-at-a-stand-in.md). For the others, see [the known issues](../docs/known-issues.md) |
| `1aa3bf9a` | Six, at 25,000 records/s, with 58 million records. They had random faults, lost voters, a death at a shadow site, a death beside a restart, an overload, a retirement, retention, erasures, bad disks, wrong clocks and stops of all nodes | No batch was lost, 101,265 answers were exact, and T never went back. It was at most 14.2 s old without an excuse. Only promise 41 was broken, once: a lane [acknowledged nothing for 15.01 s](bugs/slow-neighbours-fenced-each-other.md) after a stop of all nodes, on saturated cores |
| `1125c34c` | One, of the random faults that had broken promise 41 at `b31f5d3f` | No promise was broken |
| `f7a6685a` | Four, at 25,000 records/s, with 70 million records, on busy cores. They had large batches, a death beside a restart, lost voters, random faults, retention, erasures, a restore, a death at a shadow site and an overload | No promise was broken. 71,003 answers were exact, and T was at most 12.9 s old without an excuse. Stops of all nodes, bad disks, wrong clocks and changes of triples were not tried |

## Promises that the check judges

"Kept" says only that no run broke the promise. Sharper tests have broken several of them; see [the bugs](bugs/README.md).

| | Promise | How the record is checked | At `789b7753` |
|--:|---|---|---|
| | **Saved once acknowledged** | | |
| 1 | An acknowledged batch is in every answer from its stamp on, through the loss of any one site | Each batch has a witness edge, asked for during the run and at its end; every count includes the batch | kept |
| 2 | A site that is cut off or retired acknowledges no new batch | No batch is both first sent and acknowledged within such a fault | kept |
| 3 | A stamp is true time, give or take 2 s, also with a minority of wrong clocks | It lies between the first attempt that was not refused and the reply | kept |
| 4 | A resend, to any node of the site, gets the first stamp | Unknown and saved batches are sent again; only minutes of the promised hour are covered | kept |
| 5 | Other content is never accepted under a saved sequence | Such batches are sent, and their witnesses must not appear | kept |
| 6 | A batch's look-up gives its stamp, and never denies a saved batch | Look-ups at all sites against acknowledgements and witnesses | kept |
| 7 | Every unknown outcome is settled in the end, also after a retirement | Some are never sent again, and must get a 200 or 404 at the end | kept |
| 8 | A batch is saved whole, in each of the three formats | `records` in the reply, and the recount | kept |
| 9 | A 200 means fsynced, and survives a loss of power | Each node's file system is shut down without a flush | kept |
| 10 | Damaged files are repaired from other replicas, and a foreign folder is refused | Files are flipped, cut short and deleted; a foreign folder is not tried | kept |
| 11 | A site that crashes and replays counts nothing twice | Promises 12 to 21 while a site crashes in its replay, and while all nodes are killed; the outage is one minute, not ten | kept |
| | **Exact at the watermark** | | |
| 12 | The global count is exact at T; a triangle from three sites counts once | Every answer is recounted; such triangles are planted every second | kept |
| 13 | Subscribers' triangles, contacts and clustering are exact, all at one T, hubs too | Recounted; the largest hub has about 100,000 contacts | kept |
| 14 | `consistency=local` answers are exact | Recounted | kept |
| 15 | Answers with `at`, and `/v1/history`, are exact | Recounted | kept |
| 16 | `at` returns that stamp, for 15 minutes back | Asked back to the run's start; a 410 is a breach | kept |
| 17 | `min_watermark` returns no less | Asked with the newest stamp, and with the newest T | kept |
| 18 | Surges are the exact top, over the right window. An erased number's count starts again when its erasure is done | Recounted | kept |
| 19 | Pages of triangles are exact, at one T, from any node | Recounted; the pages are asked at different nodes | kept |
| 20 | Pages of contacts are exact and ascending, at one T | The same | kept |
| 21 | Watch events are exact | Recounted | kept |
| 22 | A watch has no gaps, also when resumed at another node | Each event's `since` is the last id; watchers move every 5 to 20 s | kept |
| 23 | A listed ring meets the rules, and its `closed` is exact | Recounted, unless a member was erased or retention is on | kept |
| 24 | An export is the whole table at one T | Digests of subscribers (over HTTP, during faults) and of both tables (by the command, at the end) | kept |
| 25 | The global count is kept for all history, to the minute beyond a day | Cannot be in a run of minutes | not checked |
| | **The watermark** | | |
| 26 | A default answer is as new as any that anybody had before | All default answers, in real-time order | kept |
| 27 | One node's local answers never go back | The same for each node, across restarts | kept |
| 28 | T is never in the future | Against the time of arrival | kept |
| 29 | With all links up, T is within 15 s | Every default answer, but for the excuses above | **broken** |
| 30 | T freezes while a site is out | No answer passes the moment of the loss by over 2 s | kept |
| 31 | T is fresh within 5 minutes of a return, and 30 s of a retirement | The first fresh answer afterwards | **broken** |
| 32 | No site of the majority goes 15 s without a default answer | Gaps between 200s at each site; every node is asked twice a second | **broken** |
| 33 | A site that is cut off keeps giving local answers | The same, with `consistency=local` | kept |
| 34 | From 15 s after a site has gone, the others answer about everybody | At most one question in twenty of a kind fails | kept |
| 35 | Every node serves every question | No question fails when there has been no fault for 30 s, except as `too_costly` | **broken** |
| 36 | After a fault, every node catches up by itself | No running, connected node of the majority goes 60 s without a default answer | **broken** |
| 37 | The command, clients and console never show a lower T | Not exercised, since the check speaks HTTP itself | not checked |
| | **Refusal** | | |
| 38 | A refused batch is in no answer and no look-up | Some refused batches are never sent again; witnesses, look-ups and the recount | kept |
| 39 | A bad record refuses its whole batch, and is named | Such batches are sent at every site | kept |
| 40 | When buffers fill, the refusal is explicit. Errors have a code, an outcome and `Retry-After`; no valid question gets a 500 | Every error reply. `site_unreachable` is a breach if all sites are up and nothing has changed for 15 s. The lanes are filled too | **broken** |
| 41 | Unless something is full, no site of the majority goes 15 s without an acknowledgement | Gaps for even and odd sequences apart; every node gets tiny batches of both | **broken** |
| 42 | A running node answers a batch within 5 s | Every batch under 100,000 records, with 0.5 s for the checker | **broken** |
| 43 | A refusal ends by itself when its cause does | No producer gets only 429s for 60 s while T is under 5 s old, no site is out and nobody floods | kept |
| | **Operation** | | |
| 44 | No node ends by itself | The processes are watched | kept |
| 45 | Once faults are repaired, redundancy returns and moves end | Status must say so within five minutes | kept |
| 46 | Status tells the truth | Never `fresh` when stale, nor `redundant` 15 s after a kill or cut; a T that is 30 s old has a named cause | kept |
| 47 | Retiring, restoring, adding, replanning, exporting and backing up work while it runs | Their exit codes | kept |
| 48 | 2M records/s, from 900 million subscribers | Cannot be on one small machine | not checked |
| 49 | An edge goes only to the sites that need it | Not a property of clients' histories | not checked |
| | **Forgetting** | | |
| 50 | The list has every acknowledged erasure, and no refused one | By fingerprint, at the end | kept |
| 51 | Answers stay exact through erasures, a hub's too | Recounted by the documented rule | kept |
| 52 | Answers stay exact through retention | Recounted by the documented formula, for one setting | kept |
| 53 | Erased numbers leave the disks within `erasure_s`, and leave notes and lists | Cannot be in a run of minutes, or from outside | not checked |
| 54 | Changing retention, or a leap of the clocks, deletes nothing early | Not exercised | not checked |
| | **Alerts** | | |
| 55 | A confirmed note or list entry survives | It is in every later reply, a note exactly once | kept |
| 56 | An alert is kept | It never leaves the feed, nor gets a 404 | kept |
| 57 | An alert's edges have their true stamps | Each is in the recount at its stamp, and not before | kept |
| 58 | A ring usually becomes one alert within 15 s | A judgement, and no firm promise | not checked |
| 59 | The webhook and Kafka get every alert; the Kafka source loses nothing | Not exercised | not checked |
| | **Backup and access** | | |
| 60 | A backup has everything acknowledged before it began | Its watermark against the stamps | kept |
| 61 | A restored cluster equals the graph at the backup's watermark | Both of its exports against the recount | kept |
| 62 | Roles, quotas, revocation and the audit log hold | Not exercised; every token here is honest | not checked |

## Promises that it does not judge yet

| | Promise |
|--:|---|
| 63 | A hub with millions of contacts overloads no site: its edges get in, and T stays fresh |
| 64 | A link that falls minutes behind neither stalls the order for good nor makes sites disagree. Traffic detours, or batches are refused |
| 65 | `a,b` and `b,a` are one edge, repeats and `a,a` add nothing, and a number without a prefix has a home (the recount covers these). Numbers go up to 999,999,999,999,999; an unseen one has zeros |
| 66 | A batch without `producer` is saved. Up to 1,000,000 records are taken. Sequences may have gaps and be in flight together |
| 67 | Other content under a saved sequence gets a 409 (5 asks only for no 200). A look-up for a site out of reach says 503, and is final after its retirement |
| 68 | A question that needs missing sites gets a 503 that names them, never a partial sum. `at` beyond history gets a 410, never a wrong answer |
| 69 | An unknown or repeated parameter is a 400. Errors are `application/problem+json` |
| 70 | A verdict and an owner survive like a note. Of two who take an alert, one is told so. Repeating an edit does no harm |
| 71 | A growing ring stays one alert. A closed one that gains members is `new` again, and keeps its verdict and evidence |
| 72 | `backfill=true` is a 403 for a producer's token. Backfills and allowed numbers raise no alerts |
| 73 | Four voters of five on intact disks start the cluster, in any order. A node is safe to kill at any moment |
| 74 | Retiring a live site is safe: its nodes change nothing, and exit when they hear (2 covers the first part) |
| 75 | A dead node is given up after 45 s, and redundancy returns with no help if its site has three nodes |
| 76 | Removing a node or a voter, adding a site, moving a region, new addresses and a rolling upgrade lose nothing and stop nothing. Another format is refused |
| 77 | `status --wait` returns only when T is fresh, redundancy is whole and nothing moves. `redundant` means that every copy was read back. Each wait that needs an operator names its remedy, and the remedy works |
| 78 | Lost ends of lanes and a rolled-back registry are noticed. Replicas that disagree stop all answers |
| 79 | An I/O error is retried for 30 s and deletes nothing, and a failed sync halts the node. No node deletes the last good copy |
| 80 | No batch is refused for lack of memory, and no legal batch or question exhausts the heap. Questions cannot stop counting |
| 81 | Repeats take no room, and with retention nothing grows without bound |
| 82 | A damaged or partial backup, or another cluster's place, is refused. Alerts, notes, lists and ages survive a restore; old tokens do not; `erase --again` re-erases |
| 83 | An export appears only when whole. `ingest` saves or reports every line, and refuses ambiguous numbers. `tercet count FILE` is exact |
| 84 | In a client, only `IN_DOUBT` may have been saved. Clients leave a paused node within 5 s, and fall back to `local` |
| 85 | With certificates, all traffic between nodes is under mutual TLS. Without them a node listens on loopback only. Metrics and webhooks name no subscriber |
| 86 | The console says when it is not current |
