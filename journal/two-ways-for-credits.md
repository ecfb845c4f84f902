# Two ways from the graphs to T

## The problem

T waits for the further of the two tallies at each part's home. But the second took its entries from the first, and the first got each duty's credits through one gateway, from one replica of the graph, or from its own site's copy of that.
So [racing graphs](stragglers.md) would have hidden one slow machine, and left three more in a row behind it.

## The options

| Option | Copies of the credits on a link | Why, or why not |
|---|--:|---|
| Notice a stall sooner, and switch | 1 | It still costs the time to notice, and a round trip. That is the rule where graphs do not race |
| **Both tallies add, and each reads from another twin of each duty** | 2 | Chosen where the graph races |
| The same, and each also reads from the other | 2 | It gains nothing: the tally beside a slow machine depends on the other way alone, just as before |
| Each tally races both twins | 4 | It would also bear two slow machines on opposite ways. Twins that copy each other's credits get most of that within the site |

Only the credits for other regions cross twice, and only to the home. A shadow site's second tally goes on following its twin, since T does not wait for either.

## The design

`feed.TallyWays` has the rules, and nothing new is sent or stored.

- A tally's gateway is the site's first tally, so no third machine is involved. Where both of the part's graphs compute, each tally is its own gateway.
- The first tally reads from the first twin of each duty, and the second from the second. Both ends put the fitter machine first, so the two fit ones are on the same way.
- A racing tally passes over its own site's copy of another duty's credits, which has come through machines that both would share.
- The second tally stops following while the graph races, and for 5 s afterwards. Gossip hurries as soon as either has passed an epoch.
- Questions go to the tally that has not stalled, then to the one that does not follow, and then to the fitter. The other is asked 100 ms later, as before.

## Measured

`TwoWaysTest` has real tallies and feeds in virtual time, with epochs of 100 ms. It stops each of six machines for 1.2 s in turn, and watches the further tally of every part at its home.

| | Worst lag, ms |
|---|--:|
| No machine stands still | 120 |
| One way | 1,300, whichever machine it is |
| Two ways | 140 to 160 |

**This change was not timed by itself on real processes**, and neither were the bytes that the second way adds.

## What failed

The first version took every reader of one section of the credits for a tally. The same feed carries the edges that a new plan copies to other duties, under tags beyond the regions, and a node halted on those. Seed 4,000,003 found it.

## What is left

Two stalls at once, on opposite ways of one part's index, still hold T until one is noticed. A gateway for the credits that a shadow site copies is still a single machine, but T does not wait for that copy.
