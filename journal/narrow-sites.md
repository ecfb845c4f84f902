# A site behind narrow links

When all of a site's links fell to a quarter of its traffic, it stopped instead of slowing down, and T stood still for everybody ([the bug](bugs/narrow-site-stopped.md)). Its seals need a few kB a second, and its duties can be counted at their other sites, so T need not wait.

All figures are from five nodes on five cores, with the reference delays and 60,000 records/s. Each direction of Singapore's four links had one queue of 256 kB, made with `tc`. Its busiest link carried 0.95 Mbit/s before. Gossip, votes and acknowledgements take about 0.13 Mbit/s of each, whatever the load, so this small scene is harsher than its ratio says.

## The queue

TCP fills a router's queue, which at 0.35 Mbit/s is six seconds. Gossip, votes and pings all time out before that. A tunnel's window could not prevent it: each stripe may always have 24 kB in flight, and lateness adds stripes.

| Option | Why it was not chosen |
|---|---|
| Longer timeouts for voters, gossip and logs | Every real death would take longer to notice, and seals would still wait in the queue |
| Marking packets | A router that we do not own ignores the marks |
| A narrow site fetches nothing | T may need that site, if a duty's other one is away. It does not cover the outward direction |
| One-way delays | They would tell the two directions' queues apart, but need stamps in the tunnel's frames, and so a new format |

`tunnel.Brake` limits what all stripes of a tunnel have in flight, so that the queue stays near 200 ms. It goes on only when every piece has been far too late for 300 ms, so it does nothing on a wide or a lossy link. Streams give way down to a packet, while gossip and a lane's entries keep 11 kB. The queues then held 0 to 25 kB.

Three things went wrong on the way.

- Resends took a quarter of the link, because a queue of 200 ms looks like a loss. A braked tunnel sends nothing twice.
- The inward streams held their queue at the aim, which delayed the outward streams' acknowledgements. Those saw no room, and stayed at a packet for each round trip on an idle link. Each tunnel now gains a packet in every round trip, which evens the shares out.
- Small calls were not braked at first, and queues of over 100 kB came back now and then. We did not trace what filled them, and they were gone once all tunnels had a brake.

A delay that is not of the cluster's making would starve a braked tunnel. So after 20 s at its smallest limit, it takes the delay for the length of the way.

## No way round

With the brake alone, T still stood for the whole 48 s at 0.23 Mbit/s. Feeds went round through third sites, which loaded another of the same four links twice, and the logs moved from partner to partner.

A site is now *hemmed in* while all its links are slow and some link between other sites is not (`LinkHealth.isHemmedIn`). The second condition rules an overload out, in which any link may look slow. Then:

- Feeds and calls to and from it go directly, and a half-received epoch is finished. Pieces are 2 kB on a slow link.
- Its logs wait 12 s before they leave a partner, and no node of it counts as stranded, so neighbours take no lanes from each other.
- Its lanes hold 2 s of backlog, where the others hold 3.5 s or more. So they are full first.
- If the other sites can count all its duties, they take a standstill of T for an outage at once, and go on at a quarter above their usual rates. Without that, one of them stayed in `SHEDDING`, and saved 29% of its load, since T never grew 15 s old for long.

**A pause in fetching was tried, and taken out.** A hemmed-in site that T did not need fetched nothing while T was late, and for 30 s after, which left its links to its own lanes. In `NarrowSiteTest` T then reached 11 to 21 s, where it had stood still. But a site that returned from a loss of power could take itself for hemmed in too, fall behind, and copy a shard that it should have computed. `RepairTest` showed that with one seed of twelve, and with none on `025c0780`. The pause had shown no gain on real processes, and `NarrowSiteTest` now keeps its 45 s without it.

We first let a hemmed-in lane take only a batch every 5 s while T was late. It then saved 2% of its load with its links nearly idle, and `NarrowUplinkTest` found too few batches saved.

The first form had three more faults.

- A site that has just been lost looks hemmed in for a second or two. The others went into `OUTAGE` and on to `CATCHING_UP`, and then did not believe the real outage until T was stale. Five tests of admission caught that. They now wait until it has lasted for 3 s.
- They also went on when T needed the narrow site to count, and so flooded its links (`AdmissionTest.batchesAreRefusedWhenNoLinkIsWideEnough`).
- A link counts as slow until its next probe, which may be five minutes after its mending. A tester saw that such a link, beside one that really was narrow, hemmed a site in, so that the wide way round was never tried. A link of a hemmed-in site is now probed as soon as nothing has failed on it for 3 s. In `FeedsTest` the feed was 68 s behind before, and under 10 s now.

Two ideas were dropped. Sending a hemmed-in site's logs back to their first partner costs one more move, and was not shown to gain anything.
Letting a lane stop at a quarter of the 192 kB [that it may have on its way](bugs/small-batches-on-a-narrowing-uplink.md) gave 8 s instead of 18 in one pair of runs at 0.53 Mbit/s, but saved too few batches in `NarrowUplinkTest`. The 192 kB are now shared by a site's lanes instead.

## Where it stands

| Build | Mbit/s | Oldest T | T afterwards | Others saved | Singapore saved |
|---|--:|--:|--:|--:|--:|
| The brake alone | 0.23 | 47 s | It did not move | 76 to 100% | 2% |
| Hemmed in, with the first brake and the trickle | 0.36 | 15 s | 6 to 12 s | 29 to 100% | 5% |
| The same | 0.24 | 46 s | It hardly moved | 100% | 1% |
| Hemmed in, with the present brake | 0.35 | 19 s | 5 to 11 s | 100% | 13% |
| The same | 0.53 | 18 s | 4 to 14 s | 73 to 100% | 21% |
| With the pause in fetching, on cores that other work kept full | 0.36 | 18 s | 6 to 15 s | 86 to 100% | 13% |

Each is one run of 90 s or less. Ten nodes, TLS and separate machines were not tried. With the pause, and on full cores, a tester also saw T reach 27 s at 0.3 Mbit/s, and a mended link stay avoided for over 25 s. That was not traced.

What is left is mostly the first 40 s, in which T still passes 15 s. The lane has stamped about 2.5 s of its traffic before it can know, and that must cross the narrow link before the next seal. The site is known to be hemmed in only after about 10 s, by when its logs have moved once and sent those bytes again.
Links that are not much wider than the gossip still stop T. Gossip does not slow down for them.
