# The door: who gets in, and how much they may hold

Call records say who knows whom, so reading them needs a name and leaves a trace. And the HTTP server shares a process with
a bookie, a voter and a slice: a client that exhausts it costs the cluster a node.

The timings are one thread's CPU time, best of eight, on a heavily overloaded 32-core machine; trust the ratios. After
`bin/tercet --version` and `mvn -pl modules/http -am test-compile`:

    java -XX:+UseSerialGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch \
      -cp "modules/http/target/test-classes:$(cat build/current/classpath)" dev.tercet.http.DoorCosts

## Tokens

| Option | One check | At a site that is cut off | A stolen node |
|---|---|---|---|
| Random tokens, listed in the registry | not built | only those that it had heard of | cannot forge one, but can write the registry |
| **JWT with a shared key (HS256)** | 5.6 µs | works | can forge any |
| JWT with a key pair (ES256) | 480 µs | works | cannot forge one, but can write the registry |

A key pair protects little here: a node's certificate already opens the registry and every lane. The shared key is cheap
enough to check on every request and before every watch event, so there is no cache to go stale, and a revoked token also
loses its open streams. Revocations spread by gossip. A node that has not joined has not heard them, so it answers 503
rather than trust a token.

## Reading a batch

| 1,000,000 records | CPU | Allocated |
|---|---|---|
| Binary, streamed | 36 ms | 31 MB |
| CSV, streamed | 62 ms | 31 MB |
| CSV, whole, then `split` and `parseLong` | 219 ms | 389 MB |
| JSON, streamed | 85 ms | 31 MB |
| JSON, whole, then bound to `long[][]` | 191 ms | 145 MB |

Streaming matters less for its speed than because the only memory is the result, which is claimed from a quota as records
arrive. Claiming by `Content-Length` is simpler, but then a few clients that announce a large batch and send nothing shut
everybody out. One token gets at most half of any quota.

CSV is strict on purpose. `0047...` read as 47... or as a national number would be counted, exactly, as the wrong person.

## Refusing so that the client hears it

Python's `http.client`, among others, writes the whole body before it reads. If the server replies and closes, such a client
sees a broken pipe, and a clean refusal becomes an unknown outcome. So the rest of the body is read and dropped first, under
the same limits of size and speed.

"Refused" promises that nothing was stored, so once saving has begun it is given only for a list of codes known to mean that.
One trap lay between two modules: a closing scope fails its tasks with NOT_READY, a refusal, even if the batch is already on
its way to the bookies. `Bridge` turns that into an unknown outcome, and `BridgeTest` holds it.

An unsupported `Content-Type` and a stalled body are 400, not 415 and 408, because the contract lists the statuses of a refusal.

## Slow clients

One idle timeout cannot serve both ends. Producers keep connections in a pool for minutes, and closing one under them makes
a batch unknown; yet a client that sends a byte now and then is never idle. So a connection may rest for ten minutes between
requests, while a sweep closes any that is part-way through a head on two rounds, and bodies have a least speed.

## What was found

- A token whose header is the JSON `null` made the JWT library throw a NullPointerException, which came back as a 500 to a
  caller with no credentials. A hand-picked case in `AccessTest` found it. The random damage in `FormatTest` and
  `HostileClientTest` (10,000 bodies, 2,400 raw requests) has found nothing.
- `/readyz` needs no token, and at first ran on the protocol's one turn. It now reads a status at most 250 ms old, as `/metrics` does.

## Seen on a running cluster

Five sites of two nodes from the release archive, `cluster up --tls`, on one machine. Both nodes of one site were stopped with
SIGTERM and started again in turn, under 2,000 records/s and 40 analysts over HTTPS. All 2,601 answers were exact, and T
was never more than 8.3 s old. In an earlier run, two nodes took 0.8 s and 1.1 s to stop, and `openssl s_client` without a
certificate was turned away at the ports for calls, ZooKeeper's clients and its elections.

## Not covered

- Data is not encrypted at rest; use an encrypted volume.
- Any certificate under the cluster's authority is a node, and none can be revoked. After a theft, make new secrets.
- There is no limit for each address, so a flood of connections delays other clients. That is a firewall's job.
- The audit log is not fsynced, and an analyst who asks enough can roll it over. Ship it off the node.
- A cut-off site honours a token that was revoked elsewhere until it is back.
