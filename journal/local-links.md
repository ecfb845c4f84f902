# Distant sites on one machine

## The problem

Fault tests and benchmarks need five sites on one machine, with every byte between them delayed, capped, counted and
cuttable: gRPC, BookKeeper and ZooKeeper alike. It must work without root, and for many clusters at once. Product code
should not know that it is being tested.

## Options

| | Why not, or why |
|---|---|
| Network namespaces and `tc netem` | The most faithful, but it needs root. Not built. |
| Delays inside our own network layer | Misses BookKeeper and ZooKeeper, which are where acknowledgements and T wait. Not built. |
| A proxy, with its addresses in the configuration | A bookie advertises one address to everybody, so the proxy could not tell which site is calling. Not built. |
| **A proxy, reached through each node's own hosts file** | Chosen. Nodes use names only, and `-Djdk.net.hosts.file` gives each node a different address for the same name. |

Node m finds node n at `127.B.m.n`. On the diagonal that is the node itself; elsewhere it is a listener of the emulator,
which therefore knows both ends of a connection before reading a byte. Nodes of one site are given each other's real
addresses, unless `--isolatable` asks for the detour. The price is one rule for product code: bind and dial by name.

Each direction of a link is a transmitter and a delay. Connections take turns of a millisecond's worth of bytes, so a
heartbeat does not wait behind a bulk transfer. A connection may have 256 KiB waiting and 8 MiB under way; beyond that
the emulator stops reading, and the sender blocks as it would on a real link.

## How close it is

One run, 3 s for each row. The 32-core machine was badly overloaded by other
work (load average about 150), so these are the figures of a bad day.

    bin/jmh dev.tercet.local.LinkProbe

| Link | Round trip, measured (ms) | Connections | Each (Mbit/s) | Together (Mbit/s) | Emulator CPU (s) |
|---|---|---|---|---|---|
| 250 ms, 300 Mbit/s | 251.7 | 4 | 75 to 76 | 302 | 0.78 |
| 160 ms, 1,000 Mbit/s | 162.4 | 4 | 230 to 232 | 923 | 1.25 |
| 160 ms, 1,000 Mbit/s | 165.6 | 1 | 755 | 755 | 0.95 |
| 100 ms, 2,500 Mbit/s | 102.3 | 4 | 548 to 562 | 2,225 | 1.79 |
| 40 ms, 10,000 Mbit/s | 42.4 | 1 | 1,236 | 1,236 | 1.78 |
| 40 ms, 10,000 Mbit/s | 49.7 (first, before the JIT) | 4 | 258 to 260 | 1,037 | 1.70 |

Shares are even, and a link errs on the slow side. The single connection over 160 ms is held by its window (8 MiB in
80 ms is 839 Mbit/s). The 10,000 Mbit/s links fall far short: a link has one thread. Halvard's 2M records/s at 14 bytes
each are 224 Mbit/s over all links together.

## Where it differs from a real network

- It carries streams, not packets: no loss, no slow start, and its byte counts leave out TCP and IP headers.
- `connect` always succeeds at once. The handshake's round trip is charged to the first bytes instead. So a dead node
  shows as a reset, and a cut as silence; never as a refused or timed-out `connect`. A caller that gives up during a cut
  before its handshake has sent nothing.
- After a heal, waiting data moves at once, where TCP would first sit out its back-off. Recovery times are optimistic by
  that much.
- A one-way cut lets open connections keep sending the other way. Real TCP would soon stall for want of
  acknowledgements, so the emulator's is the stranger fault.

## Two cores

The first try, `taskset -c 30,31 bin/tercet demo` with ten nodes and 100 ms epochs, had no T after two minutes: both cores
were full before any traffic, and nodes took each other for dead. All runs here shared the overloaded machine, where a
bare sleep cost 58 µs of CPU.

The guess was that a few threads were spinning. `perf` showed no such thing: the profile was flat (the interpreter led,
with 11%), which is many small messages running through cold code. The cure is fewer messages and fewer JVMs.

| On two cores | Until it answers |
|---|---|
| Ten nodes, 100 ms epochs, two lanes a site | not within 2 min |
| Ten nodes, 500 ms epochs, two lanes, gossip every 250 ms | not within 2 min |
| The same with one lane | about 2 min 45 s; T then 4 to 11 s old under 3,000 records/s |
| The same, with a larger first metaspace and no bytecode verification (`cluster up`) | 2 min 7 s; T 1.1 s old when idle |
| Five nodes (`demo`) | about 1 min; T 1.5 to 3.2 s old under 3,000 records/s, after a first half minute of up to 8.5 s |

So with four cores or fewer, a local cluster that was not told otherwise gets 500 ms epochs and one lane a site, and the
demo runs one node a site. `cluster up` keeps two, because it promises to survive the loss of any one.
