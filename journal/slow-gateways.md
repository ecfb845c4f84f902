# Gateways, speakers and lanes on slow machines

**Problem.** Racing twins take a slow machine out of a team. But every epoch also passes a gateway for each lane at each site, the node that gossips for each site, and the one that publishes T.
At the real size those are about 45 of 120 machines. They were left only after 1.5 s of silence, so a stall was always waited out, and a machine that merely crawled was never left.
In [the run on crowded hosts](where-time-goes.md), publishing T took 910 ms where 180 are needed.

**The limit.** A stall need cost only the time to tell it from an ordinary delay, which is about 100 ms, and one round trip for another node to fetch the epoch. Lasting slowness need cost nothing.

## Options

These were compared by reasoning. Only the last was built.

| Option | Hides | Why not, or why |
|---|---|---|
| Two gateways for each lane, always | Everything | The lanes' feeds are 2.4 of the 18.8 bytes that a record of `settled` sends between sites. Twice that adds 0.44 copies, where [the goal has no room](cost-yardstick.md#bytes-between-sites) |
| The lane's leader deals to all sites | The gateways altogether | Dealt records are larger, would cross once for each twin, and could not be references. The leader would deal for five duties |
| Gateways on the nodes that lead their own site's lanes | Nothing, but fewer machines matter | It piles the work on the two busiest nodes |
| A reader that is late opens a second way | Stalls and slowness | It cannot tell a slow gateway from a narrow link, and would double the load on exactly that link |
| **Ask a late neighbour whether it runs, and let a crawling one say so itself** | Both, after a short time | It costs nothing while all is well, and all readers agree on the next gateway |

## A stall

`cluster.Promptness` knows which neighbours owe this node a reply. One has *stalled* after 100 ms and four times the usual time of a reply, so a cluster that is slow all over does not begin to fetch everything twice.

- A reader whose next message is 50 ms later than usual pings its neighbour. If the lane or the link is late, the ping is answered at once, and nothing changes. Otherwise the reader goes to the next gateway, and returns within a second of the answer.
- Gossip needs no ping, since its own replies show the same. The next node then *speaks* for the site: it gossips with the other sites, and may publish T. The site leader's slower duties stay where they are.

In virtual time, a paused gateway now holds its neighbour for under 0.5 s, and a tally's news passes a paused site leader within 0.5 s (`FeedsTest`, `GossipTest`). Both used to wait for the 1.5 s.

## A crawl

Each node reports how late its timer thread wakes, as a mean in which no wake-up counts for over 20 ms. That costs nothing, since the thread wakes anyway. It *crawls* if that has been 400 µs more than three times that of the promptest third of its neighbours, three times in a row.
Its twins then compute beside it. If the margin is 2 ms, it also gives away its gateways, lanes, ledgers and the site's leadership. Either verdict lasts at least 30 s. At most half of a site can have it, and a site needs three nodes.

On real processes, a node that ran a third of the time reported 3.2 ms, was found within three seconds, and had lost its lane 0.5 s later. No other node was named. That was one run, on an idle cluster of eight nodes, when roles still moved at the smaller margin.

**The first version would have missed the real thing.** It timed a sleep and an offload ten times a second, left out the worst quarter so as to ignore stalls, and asked for 3 ms. It was fitted to a node that runs a seventh of the time.
Then the real size showed that a crowded host wakes most threads promptly, and one in ten 2 to 8 ms late: all of the signal was in the quarter that we threw away. It also compared with the median, though up to 40% of a site was crowded.

**The second version moved too much.** It had only the margin of 400 µs. On 120 rented machines it named a node about 130 times in five minutes, mostly at 0.9 to 2 ms, since mild crowding wanders from host to host. Each move of a lane held its acknowledgements for 0.8 to 3.3 s, to save some milliseconds.
Hence the two margins. Only about seven of those verdicts began beyond the larger one, but it has not run at that size.

That run also showed that [two site leaders could search for each other for 24 s](bugs/site-leaders-searched-for-each-other.md).

## From the last tally to T

- The publisher compared all replicas and summed up their disks fifty times a second, and twice before each write. Now it looks only at the tallies' progress, and does the rest before each write and five times a second.
- A prompt round of gossip waited for all of a node's tallies, also those that only shadow another site's, which T does not wait for. It now waits only for the others.

Neither was timed by itself. That the first filled the turn of a crowded publisher is our reading.

## What it gains

`StragglersTest` has one node seven times as slow, stalls and a death, in virtual time. Each row is one seed, and the later rows include other changes of their time.

| | p99, s | Refusals |
|---|--:|--:|
| Before, with six seeds | 3.5 to 9.8 | 0 to 313 |
| With the first version alone | 5.6 | 13 |
| With racing twins too | 1.12 | 0 |
| With the two margins, and warm twins | 1.04 | 0 |

So by itself it cannot be told from the noise, since the slow node still leads a graph.

## What stands in the way

[Lanes have since stopped moving for a lost race, and are handed over without a pause](lane-handover.md).

- A lane's leader and its bookies are still on the path of every epoch. They leave a crawling machine, but a stall shorter than a death is waited out.
- So is a stall of the voter that leads ZooKeeper, and a voter cannot leave a crawling machine.
- The next gateway may have to dial the lane's leader first, which takes two or three round trips more.
- The number of lanes is still a setting, and does not grow with the rate. Each lane puts four more machines on T's path, so more should come only once dealing one lane fills a core.
