# A lane lets in only what it has seen counted

**Problem.** An acknowledged batch cannot be given back, so whatever a lane lets in before it has measured a speed is a bet. [Admission](admission.md) used to bet 150,000 records for each of a node's threads, and at least 10,000 for each lane.
That was lost on [costly records](bugs/first-allowance-too-large.md), on [cold caches](bugs/cold-caches-after-a-restart.md), on [slow machines](bugs/least-backlog-on-slow-machines.md), and when [a lane moves in an overload](bugs/moved-lane-taken-for-idle.md). The constants had been cut twice, and each cut only moved the threshold.

## The rule

- A lane begins with room for 1,000 records. Its measured limit does the rest: a round that is counted in 0.7 s makes room for five times as much.
- If a full backlog passes within 0.6 s of the time that the way alone takes, the lane may hold 7.5 s of work at that speed for 4 s, which is up to six times as much, and at most 100,000 records. So distant sites begin almost as quickly as near ones.
- Its *least backlog* grows to twice what it has seen counted at once, or four times if that hardly delayed T, as far as that would take under 7.5 s, and up to 10,000 records. The lane keeps that while T stands still, and [loses it when records are counted late](bugs/least-backlog-outlived-its-speed.md).
- For its first 4 s, a lane's new leader has the room that the last one had left, by the speed and the backlog in gossip. So a handover under load does not begin again at 1,000, and one in an overload gains nothing.
- A batch may still overdraw its lane's limit, so [very large ones](bugs/slow-batch-in-every-lane.md) need a ticket too.

The allowance by threads, the test for an idle lane and the special trickle after a stop are gone.

## What was tried

All of these ran on the simulated runtime.

| Attempt | Result |
|---|---|
| The least backlog grows as long as its records pass within 10 s | `LeastBacklogTest` saved only 22 of the 40 batches that could be counted in its last 10 s. With 7.5 s it passes |
| Only the measured limit grows | With round trips of 400 ms a round takes 2 s, so the room grew 1.75 times in each. 10,000 records a second were still refused after 10 s |
| Such a round always makes room for six times as much | A site that returned with a backlog caused refusals elsewhere. Probably its lanes took the others' load for the time of the way |
| That room has no cap | A returning site's lane went from 110,000 to 690,000 records at once, and 143 batches were refused at other sites. With the cap, none was with any of six seeds |
| The least backlog only ever doubles | In `LongCopyTest`, 10,000 records a second begin suddenly over round trips of 400 ms, and T pauses for 2 s in the second round. A lane that began with 2,000 refused some, and one that began with 4,000 did not |
| The same rule for the first seconds of an outage | It mends [a flooded idle cluster](bugs/idle-cluster-flooded-as-an-outage-begins.md), but refuses ordinary traffic that begins then. Not kept |
| The token bucket keeps its debt when a failover turns out to be an outage, as before | A quiet lane owed 5 s for one batch, at a rate of zero. The batches that it held were refused just after the outage was known. The bucket is now filled at that moment |

A fixed floor of 1,000, with no least backlog, would be simpler. We did not try it: while T is over 3.5 s old for a reason other than the load, the measured limit shrinks with each round, and every lane would end at that floor.

## What it brought to light

The change gave every simulated test a new course, and two of them then showed older bugs: [a slow node that kept its work](bugs/slow-node-did-less-work.md), and [a sample that halted the sound site](bugs/sample-halted-the-sound-site.md).

## Cost

Without [an advance](sudden-load.md), which came later, a sudden load on an idle cluster is held back for a few rounds, and what has waited for 4.5 s is refused with `falling_behind`. On three crowded cores, while [costly batches among hubs](bugs/small-batches-among-hubs.md) kept T up to 8.3 s old, another site's producer had 47 of 81 batches refused. A lane with little traffic holds its batches sooner in a pause than it did with room for 10,000.
