# Fewer rounds in an epoch

## The problem

On crowded hosts, a team of 24 took 180 to 630 ms for an epoch with 350 records a part, and up to 1.8 s if it had a step of the sweep. The machines were nine tenths idle. Each round waits for the slowest member, and so does each hand-off to another thread, which took milliseconds there.
A graph of that size always has hubs, and under retention each of the two things had added rounds of its own.

The least is three: one for the offers, one to scatter a row over a hub's slices, and one for the credits. Departures need two more, since arrivals must see the graph without them.

## What changed

| Round | Format 10 | Format 11 |
|---|:-:|:-:|
| Due edges go to their smaller ends, and the parts agree on the passes | 1 | |
| Those of hubs go back to where they were found | 1 | |
| Departures: offers, and rows | 2 | 2 |
| Records of hubs go to their slices, for their ages | 1 | |
| They go there again, for the pass | 1 | |
| Arrivals: offers, and rows | 2 | 2 |
| Credits | 1 | 1 |
| **An epoch; one with a step** | **5; 9** | **3; 5** |

`FewRoundsTest` counts these, but for the credits. Without retention, an epoch with hubs has three rounds in place of four. By the code, a leader leaves its turn 7 times in a plain epoch, where it did so 11 times.

The time that this saves on crowded hosts was not measured by itself. [On 32 cores](rows-for-lookups.md#on-32-cores) it was timed with two other changes.

- **Due edges depart where they are found.** The sweep finds a hub's edge in the slice at the other end's part, which is just where the pass needs it. The first message says whether anything was due, and whether some part has more than a pass may take. Only then do the rest take the old way, as erasures do. A turn may have moved them by then.
- **A hub's records travel beside the offers.** We had thought that they must come first, since an offered row has to carry its changes. But an edge sees only the changes above its other end, and a hub that is the smaller end is below. The part that receives such a record holds both of its entries, so it learns of them before it intersects anything.
- **The pass renews the ages.** So a new edge is looked up once, and not twice. A hub that turns in the same pass must take the new ages along, though they have not been applied yet.

The lookups of repeats are now inside the pass, so the cost of an edge, by which expiry is paced, leaves out the whole first step of arrivals. That makes it about a quarter too low, by reasoning. Departures are still measured whole.

## What is left

| Round | When | Why it stays |
|---|---|---|
| A long row asks, and is asked back | Both ends have over 1,024 contacts | Neither knows the other's length |
| Earlier dates go to their holders, once to lower and once to arrive | The epoch has calls from before its minute | Both could travel with a hub's records too. That was not built |
| Departures before arrivals | One epoch in five at the real size | One pass for both would have to order two kinds of change in every row |
