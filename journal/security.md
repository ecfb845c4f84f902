# Who gets in, and how much they may hold

Call records say who knows whom, so reading them needs a name and leaves a trace. The HTTP server also shares its process with a bookie,
a voter and a slice, so a client that exhausts it costs the cluster a node. [docs/security.md](../docs/security.md) has the rules. This page has the reasons.

## Tokens

| Option | One check | At a site that is cut off | With a stolen node |
|---|---|---|---|
| Random tokens, listed in the registry | not built | only those that it had heard of | can add one to the registry |
| JWT with a shared key (HS256) | 4 to 7 µs | works | can forge any |
| **JWT with a key pair (ES256), checked once** | 420 µs, and then a hash look-up | works | cannot forge one |

The shared key came first, on the argument that a node's certificate opens the registry anyway. That missed the audit log: the key on any node
[made a token in a colleague's name](bugs/tokens-that-could-not-be-revoked.md), and the log blamed the colleague. With a key pair, only the signature's result is cached.
Expiry and revocation are checked on every request and before every watch event. A node that has not joined has not heard the revocations,
so it answers 503 rather than trust a token.

The list of tokens could have been a file beside the signing key, but then only that machine could revoke by name. It could have been the only
source of truth, but then no token could be made before the cluster runs. So the signature decides whether a token works, and the registry
lists tokens when they are created or first used. That leaves tokens that were signed and never used. Revoking a name covers those by their time of issue.

## The ingest quota

| Option | Bound | Cost |
|---|---|---|
| Each node enforces the whole quota | the quota times the nodes, and more at each restart | none |
| Each node enforces an equal part | the quota | a producer that uses one node gets a fifteenth of it |
| Nodes report what they have accepted | none while they cannot report | none on the path of a batch |
| **Nodes reserve shares in the registry first** | the quota | a token's first batch at a node waits for the registry; a long loss of the quorum stops that token |

A share is 0.5% of the quota. Larger shares strand more at nodes that the producer has left, and smaller ones run out sooner without a quorum. On six real nodes, a token
with a quota of 1,000,000 sent batches of 3,000 to all nodes at once, and 993,000 records were accepted. The default must not stop the reference traffic,
so it is too large to protect a small cluster. Only the operator knows what a producer should send.

## Reading a batch

One thread's CPU time for 1,000,000 records, best of eight, on a busy 32-core machine (`bin/jmh BatchParsing -prof gc` repeats this with JMH):

| | CPU | Allocated |
|---|---|---|
| Binary, streamed | 36 ms | 31 MB |
| CSV, streamed | 62 ms | 31 MB |
| CSV, whole, then `split` and `parseLong` | 219 ms | 389 MB |
| JSON, streamed | 85 ms | 31 MB |
| JSON, whole, then bound to `long[][]` | 191 ms | 145 MB |

Streaming matters less for its speed than for its memory, which is only the result and is claimed from a quota as records arrive. Claiming by
`Content-Length` is simpler, but then a few clients that announce a large batch and send nothing shut everybody out.
[One strict parser](bugs/two-parsers.md) now serves HTTP, files and Kafka.

## Refusing so that the client hears it

Python's `http.client`, among others, writes the whole body before it reads. If the server replies and closes, such a client
sees a broken pipe, and a clean refusal becomes an unknown outcome. So the rest of the body is read and dropped first, under
the same limits of size and speed.

"Refused" promises that nothing was stored, so once saving has begun it is given only for the error codes that are known to mean that.
One trap lay between two modules: a closing scope fails its tasks with NOT_READY, a refusal, even if the batch is already on
its way to the bookies. `Bridge` turns that into an unknown outcome, and `BridgeTest` holds it.

An unsupported `Content-Type` and a stalled body are 400, not 415 and 408, so that producers have few statuses to handle.

## Slow clients and crowds

One idle timeout cannot serve both ends. Producers keep connections in a pool for minutes, and closing one under them leaves
a batch's outcome unknown. Yet a client that sends a byte now and then is never idle. So a connection may rest for ten minutes between
requests, a sweep closes any that is part-way through a head on two rounds, and bodies have a least speed.

At the limit on connections, the first rule stopped accepting and closed those that were idle for 2 s. A crowd that is never idle defeats that, and the limit
of 8,192 ignored both the descriptors and the heap. Now a new connection displaces one of whoever holds the most. With 9,000 unfinished heads of
31 kB against a node with 768 MB of heap, the node held 3,296 descriptors instead of 7,406, and a question took 0.1 s instead of 1.7 s (one run each).

Displacing opened another hole, which was found by reading. A displaced request's thread goes on waiting for its turn to check a signature, so forged tokens
could pile up threads without limit. Work for unknown callers now has a quota for each address. While 600 connections sent 15,000 forged tokens, a known token was answered
in 0.14 s. About half of the forged ones got 401, and the rest 503.

## Other things that were found

- A token whose header is the JSON `null` made the JWT library throw a NullPointerException, which came back as a 500 to a
  caller with no credentials. A hand-picked case in `AccessTest` found it. The random damage in `FormatTest` and
  `HostileClientTest` (10,000 bodies, 2,400 raw requests) has found nothing.
- `/readyz` needs no token, and at first ran on the protocol's one turn. It now reads a status that is at most 250 ms old, as do `/metrics`
  and, for all but operators, `/v1/status`.

## Not covered

- Data is not encrypted at rest.
- A single certificate cannot be revoked. gRPC, ZooKeeper and BookKeeper each have their own trust settings, so a list of revoked certificates is three
  changes and a way to distribute the list. After a theft all secrets are replaced instead.
- The quota for searches is kept by each node, so a token that asks every node runs four at each.
- Producer names do not belong to tokens.
