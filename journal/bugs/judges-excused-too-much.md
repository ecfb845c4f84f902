# The tests' judges excused what the promises do not

CI was green while about 70 bugs were there. **Found by** a code review of `modules/verify`, which named twelve gaps. No cluster was at fault here, so this page says for each gap whether it is closed.
"The checker" judges real processes, and "the simulation" its own seeds.

| Gap | State | The rule now | Its test |
|---|---|---|---|
| A site's return excused five minutes of staleness | Closed | A minute, and a tenth of the outage. | `MissingSiteTest` |
| One site's wrong clocks excused a minute | Closed | They excuse nothing. | `MissingSiteTest` |
| Any number of failed questions passed | Mostly closed | One in twenty of each kind may fail between faults, and during them at nodes that they did not touch. A later page that fails is recorded. `site_unreachable` is wrong between faults. | `ReplyChecksTest` |
| The next fault waited for `redundant` | Mostly closed | One node stops as soon as T is fresh after a site's return, and T must stay fresh. | `SiteFaultTest.aNodeMayDieJustAfterASiteHasReturned`, and the seeds from 14,000,000 |
| The simulation dropped the analysts' errors | Mostly closed | An internal error or a false `history_gone` fails the seed. So do 503s for over one question in twenty while the cluster is whole. | `CheckerTest` |
| A test of admission ran only with epochs of 100 ms | Partly closed | It runs with the shipped 250 ms too. | `AdmissionTest` |
| A listing was excused a round trip for each page, without end | Mostly closed | Only a page that is full of new rows earns one. A row or a cursor that comes twice fails the seed. | `CheckerTest` |
| An overload excused every refusal | Mostly closed | Each site must save batches every 15 s through a flood. | `ReplyChecksTest` |
| The reply within 5 s was not judged on real processes | Mostly closed | A batch of under 10,000 records must have its reply within 7.5 s of being sent, unless a fault touched its node. No reply fails too. | `ReplyChecksTest` |
| A cluster that could not spare a site was never asked to stay fresh | Partly closed | It must stay fresh through the fault of any node that has no vote. | The act `NODE_FAULT` |
| Notes, verdicts, contacts and exports were not judged, and a promise that was never tried passed | Mostly closed | See below. | `ReviewChecksTest`, `ForgedAnswerTest`, `CheckerTest` |
| The tests ran far from the shipped shape | Partly closed | Half of the drawn clusters have the shipped epoch. | |

**Notes and verdicts.** Analysts at every site edit the top alerts, and send some edits twice. On real processes each edits about every 8 s, since at every 2 s an alert could pass its limit of 100 notes.
Every later reply must have each saved note exactly once, and the last edit's state and owner, or else that verdict among the earlier ones.
At the end every edited alert must be shown. Contacts are compared with the recount. The seeds from 13,000,000 run the scans, do all this, and also compare whole exports.

**The checker's own test.** The small server in `PlantedBugTest` knows only the count. Its failures to answer other kinds of question are left out of its history, and every promise must then hold.

**Untried promises.** A fault test fails if it never tries a promise. Those that take a particular fault are exempt, unless the test names them in `Scenario.mustTry`.

**The pace of expiry** was a later gap, which is closed. Both recounts follow the pace that the cluster publishes, so any pace passed. Now the load from before a pace must explain it.
The checker allows none unless the graph has had a million edges or a hub of 131,072 contacts. The slack may then grow by eight times the age of the run, and by the hub's laps.
That is because every edge was counted within the run, a pace takes under four times its work, and the estimate may be double. The simulation uses its tuning's threshold and assumed cost in the same way. `PaceChecksTest` and `CheckerTest` hold this.

## What is left

- During a change of nodes or plan, the checker counts neither failed questions nor slow replies. Nor does it time replies in a flood, or at a site that has just started, where [some have taken over 5 s](busy-node-replied-late.md).
- The 2.5 s beyond the promised 5 s are for the way there and back, and for the recorder. Only the simulation judges the 5 s exactly.
- `site_unreachable` passes during any fault, and the simulation counts it only as one more 503. It limits no errors during faults.
- The death after a return meets small graphs, so no copy takes a minute then.
- `FeedsTest`, `RepairTest` and several modules' rigs still use epochs of 100 ms.
- A page is excused the round trip to the farthest site, even if that is away.
- The flood of the largest batches has only repeats, since the checker could not recount so many edges.
- Without a site to spare, the simulation demands no freshness through a fault of a voter or a link. It never does with a cramped tuning.
- Exports are not judged on real processes under faults. Notes are judged there only if the traffic raises an alert, which `ClockTest` demands. No seed makes most clocks wrong.
- Computing takes no simulated time, and the real clusters get 50,000 records/s, so no gate sees a backlog of Halvard's size.

**Cost.** One more fault test and 96 more seeds.
