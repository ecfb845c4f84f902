# Carrying the load over an ordinary WAN

## The problem

Every early figure was measured with BBR, very large packets and no loss. With Linux's usual CUBIC, an MTU of 1500, 0.1% loss and
10 ms of jitter, the cluster took 0.53M of the 2M records a second that it was offered. With BBR and 1% loss it took them, but at a p99 of 7 s.

CUBIC takes every loss for congestion. At 0.1% its window settles near 50 packets, which is 0.4 MB/s over 165 ms, and Singapore's lane
needs 2.5 MB/s to its partner. Each loss also holds up everything behind it for a round trip or more, and T waits for the slowest of all streams.

## Options

| Option | |
|---|---|
| BBR, for the whole machine or for each socket | Good at 0.1%, and now shipped. But a stock kernel lets an ordinary user choose only Reno and CUBIC, so we cannot rely on it. |
| Spread one producer over several lanes | Not built for this ([it was later](admission.md#which-lane)). It gives two connections where eight or more are needed, and retries would have to be found in any lane. Eight producers a site had reached only 1.04M/s. |
| QUIC or Aeron, with congestion control in the process | Not built. BookKeeper would need a tunnel all the same, the link emulator would need UDP, and one BBR stream still stalls at each loss. |
| Several connections inside gRPC, and again inside the ledger client | Not built. It is two mechanisms, and entries would reach a bookie out of order, which recovery does not expect. |
| A tunnel that stripes one byte stream over many connections | Built. It carries the load, but waits for the unluckiest stripe. |
| **The same, and a late frame is sent again on another stripe** | Chosen. It halves the p99 at 1% loss. |

[One stream](../experiments/lossy-link/README.md) of 2.5 MB/s over 165 ms, with the first version of the tunnel: median and p99 until a burst
is confirmed, in ms. Each is one run of 30 s, without its first 5 s.

| | CUBIC, 0.1% | BBR, 0.1% | CUBIC, 1% | BBR, 1% |
|---|--:|--:|--:|--:|
| One connection | carried 1.0 MB/s | 215, 542 | carried 0.13 MB/s | 349, 736 |
| Stripes | 178, 552 | 203, 801 | 540, 1,160 | 714, 1,782 |
| Stripes and resends | 179, 429 | 195, 434 | 398, 649 | 435, 775 |
| Bytes resent | 1.7% | 1.9% | 18% | 19% |

So where BBR is available, one connection does about as well as the tunnel. The tunnel's worth is that it needs nothing from the kernel.

## How it works

gRPC and BookKeeper dial a local port in place of a node at another site. `jvm.tunnel` cuts what they write into frames of 8 KiB, and the
far node puts them in order and hands them to the port that was wanted. TLS runs inside, from end to end. ZooKeeper's traffic is small and goes directly.

A tunnel begins with one connection, and adds more only while frames are late, up to 64. It keeps them until it closes. Small calls have a tunnel of their own, as they had a connection.
All tunnels share one thread. At full rate and 0.1% loss a node had 50 to 320 connections to other sites. Two fault tests on one machine had 276 and 535 in their whole clusters.

A narrow link makes every frame late too, and neither remedy helps there. So resends are held to a quarter of the traffic and stop while nothing arrives
on time, and stripes are added quickly only while some full frames do.

## What went wrong on the way

All of these were at 1% loss, in runs of 90 s at 2M records/s.

- **A backlog was stuck on the first stripes.** The first version handed every frame to the kernel at once. After a change of partner, megabytes queued on the
  two connections that a new tunnel had, where later ones could not help. That is our reading of a run with CUBIC in which the log changed partner again and again, and T fell 35 s behind.
  Now a stripe gets only what it has lately carried in about two round trips, and the rest waits in the tunnel.
- **One slow append caused a failover.** With BBR, an append took over 1.5 s, the lane moved twice, and p99 was 6.7 s with 1,171 refusals. Bookies that keep confirming now get
  up to 2.5 s. Half of the resend budget is also kept for the frames that have waited longest, and a lane may have 1 s in flight instead of 0.7.
  We made the three changes together, so we do not know what each is worth.
- **A probe condemned a good link.** After such a failover, a failed probe of the partner's link sent all feeds on detours. Now only a feed can mark a link as slow.

## Results, and what is left

[performance.md](first-performance.md#on-an-ordinary-wan) has the cluster's figures. The first version of the tunnel, in two runs of 90 s, had a p99 of 1.96 s with stock settings
at 0.1% loss, and 3.04 s with the shipped ones at 1%. Without the first 10 s, those were 1.32 and 2.48 s. So the later changes did nothing for a steady load; they are for what happens after a slow moment.

- A tunnel needs 1.5 to 2 s to reach full speed from cold, so the first seconds of a sudden load, and a change of route, cost more than on a clean link.
- At 1% loss, pings are sometimes late enough that a working path is relayed for a moment: about ten times in a run, mostly while the nodes start.
- Stripes take more than one connection's share of a link that is congested by others. On a shared link, give Tercet a traffic class of its own.
- Parity frames would remove the round trip that a loss still costs, for more bytes. They were not needed.
