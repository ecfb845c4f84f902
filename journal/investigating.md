# Days, groups, neighbours and cases

**Problem.** The graph had 90 days of dates, and hardly any question used them. In a trial as a fraud team would work, a ring's state on a past day needed a script, and two steps from a ring of 12 took 65 requests and 12 s. A ring that was found by hand could get no owner or verdict.

**The limit** is the round trips between sites, and not the reads. A subscriber's 220 rows take 10 to 20 ms of disk, and the farthest site is over 200 ms away. So each question is counted in rounds.

| Question | Rounds | What they are |
|---|--:|---|
| Days | 2 | T with the number's counts; then its dated contacts and its dated triangles, side by side |
| Group | 3 | T; the edges among its members; their dates |
| Near | 3, or 4 and more | T with the counts; the contacts; their contacts; the counts of the best, which leave out hubs. For up to three numbers, the two in the middle run side by side |

## Choices

None of the other ways was built, so the reasons are not measured.

| Choice | The other way | Why |
|---|---|---|
| Only calls that every format already has | A call that sums the days at each duty, or adds up a second step there | It would save bytes, and no round. Near could not add up at a duty anyway, since a hub is known only by the sum over duties. The questions also work during an upgrade |
| Refuse by the counts, which come with T | Read until a budget runs out | A hub is then refused before a single row is read, and always in the same way. So our clients do not ask these questions again after `too_costly` |
| Near reads all of the first step's rows at once if they fit one lot whatever their lengths | Always look their counts up first | It saves a round for one ordinary number. For a ring, the counts keep hubs' rows unread and give the cost in advance |
| Near sorts one array of entries | A hash table of boxed counts | Four million entries take 32 MB, and no objects |
| A case is an alert with a score of 0 and a fingerprint of its request | A store of its own | Backups, erasures, verdicts and events apply as they are. A resend is found by the fingerprint, since its members may have been erased meanwhile. A backup does not keep it |
| `export edges --dates` projects the table of ages | Another table | A service must not learn when an edge was last called, so renewals are left out. All else is as a backup reads it |
| CSV has its T in a file beside it | A comment, or a column | Either would break programs that read the file |

## Measured

Five sites of one node shared four cores of a busy machine, behind the reference network's delays. The graph had 12,000 numbers, 709,000 edges and 4.4 million triangles, and there was no other load. Python asked at each site in turn.

| Seconds | Times | Median | Worst |
|---|--:|--:|--:|
| A look-up, for comparison | 10 | 0.22 | 0.32 |
| Days of a number with 120 contacts | 10 | 0.33 | 0.52 |
| Days of one with 5,177 contacts and 132,608 triangles | 2 | 1.07 | 1.18 |
| A group of 12 | 10 | 0.38 | 0.71 |
| A group of 1,000, with 31,913 edges | 2 | 0.73 | 0.75 |
| Near one number | 10 | 0.53 | **1.08** |
| Near 12 | 5 | 0.97 | 1.48 |
| Near 100 | 2 | 1.28 | 1.36 |
| A case of 100, with 2,949 edges | 2 | 0.75 | 0.92 |
| 9,000 numbers onto a list | 1 | 0.59 | |

Near one number missed the goal of a second in the worst try even here.

We had meant to forward the question to the number's home site. But a number's contacts lie in most duties, so its rounds are long from any site, and forwarding adds one (reasoned).
Instead the contacts are now *guessed*: they are read at the last known T, while the new T is being confirmed. The next round reads them again at T, beside the rows of the guessed ones. If a few contacts have come meanwhile, their rows take one more round. What that gains by itself was not measured.

`bin/suite investigating` lets 40 analysts ask, with a pause of 2 s each. Its analysts were run once on three sites of one node and four cores, on `settled` with 100,000 subscribers under 100,000 records/s. Singapore was not among the sites.

| Seconds, of 618 questions | Median | p99 |
|---|--:|--:|
| Days | 0.15 | 0.30 |
| Near one number | 0.19 | 0.41 |
| A week's surges, with no day folded yet | 0.14 | 0.27 |

None failed, and T was at most 1.3 s old.

### On 32 cores

A first attempt gave no figures, because we allowed it too little time: founding the graph takes about 100 s. To save time, the second put everything into one run of `99ea8706`: `bin/suite slow-rings --investigate --seconds 100`. It had ten nodes, 2 million subscribers, dated records at 2M/s, a thousand planted rings and the 40 analysts. The host took 3.6 cores.

| Seconds, of 741 questions in the last 50 s | Median | p99 | Goal |
|---|--:|--:|--:|
| Days | 0.64 | **1.55** | 1 |
| Near one number | 0.74 | **1.52** | 1 |
| A week's surges, with no day folded yet | 0.47 | 0.88 | 2 |

No question failed. **But the cluster took only 1.22M records/s,** with 21 busy cores, and T was up to 8.4 s old. So these are times under an overload, and the goal that T does not notice is not shown.
On the same machine, undated records without analysts or rings reached 5.26M/s. Once the analysts and the planting had stopped, the dated backlog went in at 3.1M/s in the last report.

**The cause is the replay's old dates, and not the analysts.** We ran the two apart at `1a3a78be`, once each, under `bin/cost`.

| | `investigating --seconds 80` | `slow-rings --seconds 90 --seed 22` |
|---|--:|--:|
| Records | Undated, with 40 analysts | Dated over 14 days, with 900 rings |
| Taken of 2M/s | 2.00M/s | **1.37M/s** |
| Busy cores; stolen by the host | 15.9; 0.0 | 21.5; 1.1 |
| From a record to an answer, p99 | 1.20 s | 44 s |
| Oldest T | 1.3 s | 9.1 s |
| µs a record in the stage that held the dating of records | 0.11 | 2.87 |
| µs a record for scans and reads of the graph | 0.51 | 1.82 |
| µs a record for the change log, which the scans read too | 0.09 | 1.25 |

A replay is a backfill. Each record [looks its edge's date up in a whole page](first-calls.md#what-it-costs), which the leader did on one thread. By the way the graph is dated, up to a ninth of the early records also lower a date, which is logged and then searched by the scans.
The backlog of that run went in at 5.0M/s once its dates had reached the present, although the scans went on. The first run's 1,651 refusals all came before its 65th second.

| Seconds, of 662 questions in the first run | Median | p99 | Goal |
|---|--:|--:|--:|
| Days | 0.35 | 0.58 | 1 |
| Near one number | 0.50 | **1.11** | 1 |
| A week's surges, with no day folded yet | 0.33 | 0.52 | 2 |

At that rate about one number in thirty gains a contact between the guess and T (reasoned), and its search began again, in five rounds. Now only the rows that the guess lacks are read, in a fourth round. A number with 500 contacts or more is not guessed, and still takes five.

**The runs after these changes show nothing,** because the host kept the machine's processors waiting for about 1,500 and 1,300 s in all. `slow-rings --investigate --seconds 100 --seed 23` took under 1M/s, its days and neighbours had a p99 of 7.1 and 4.1 s, 3 of 571 questions failed, and it was stopped before its rings were scored.
`investigating`, with a history of 60 s, did not keep up with 2M undated records/s either. So the goal for neighbours is still not shown.

On four cores, replays on `settled` with 100,000 and 200,000 subscribers fell to a few thousand records a second. Dating was under 2% of those profiles, and refused batches the largest part. The machine was very busy, and we did not find the cause.

## What went wrong

- A day later than T's was a 400. The simulation asked before the first T, when that day is in 1970. An analyst would meet the same with a T that froze yesterday, so today now goes by the clock too.
- A dated edge was packed into two numbers of 63 bits, whose differences the sorter's files cannot hold. A test with the largest subscriber found it. The date now counts from the export's oldest day.
- A case that was opened seconds before a scan found the same ring took it in, and showed nothing of that, since it had all the edges already. It then got the ring's score and reason, which [was still wrong](bugs/case-swallowed-a-ring.md).
- An open alert followed a lowered date only after 100 s, on a dense graph whose scans were 150 s behind. Only a scan learnt which dates were lowered. Scans that are over 30 s late now check all open alerts at the newest T. A single scan that takes a minute would still break the promise.
- The Java client would send `if_members` as an array, and the server took only a text. Nothing had used the two together.
