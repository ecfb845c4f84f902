# Calls between nodes

**gRPC was replaced by frames of our own on Netty, which took about 40% off the network's threads.** [fixed-cost](fixed-cost.md) has the rest of the cost that goes by the second.

## The problem

On 32 cores, the threads of gRPC and the tunnels took a tenth of all processor time, both on `settled` and on `carrier` at 2M records/s. In an idle cluster they took over a third.

- A message to another site passed three threads and a loopback socket at each end.
- A large array was copied by CBOR, by gRPC's framing and by HTTP/2, at each end. The sender's copies were made on the one thread that runs all tasks.
- System calls were only about 15% of an idle cluster's profile, and no method had more than 5%. Each message ran through a lot of code that was in no cache. So what matters is how much code a message touches.

## Options

| Option | |
|---|---|
| Flush less often, or share the tunnels' thread | [Both were tried](fixed-cost.md#what-was-tried), and saved a twentieth of a core at most |
| One gRPC stream between two nodes for all their feeds | Not built. It needs numbers, windows and cancellation of our own, on top of all of gRPC's. Few messages between two nodes leave at the same moment, and with 20 parts on 20 nodes almost none do, so nearly every message would pay for both |
| Run the tasks on the network's thread | Not built. It needs a private constructor of the JDK, and a long turn would make the tunnels resend. The profile gave it about 2% |
| **The same numbers, windows and cancellation, straight on Netty** | Chosen |

The price is about 1,900 lines of our own, where adapting gRPC took 1,000, and that standard tools cannot read the frames. Sockets, buffers and TLS are still Netty's. Nodes no longer load gRPC or HTTP/2.

## How it works

`jvm.calls.Kind` has the format. Two nodes still have two connections each way, one for small calls and one for the rest.

- Calls take turns in frames of 16 KiB, and whatever is queued when the thread wakes leaves in one write.
- An array of 2 KiB or more travels beside its CBOR. The network's thread copies it once into a buffer, and at the other end once out of one. A tunnel and TLS make their own copies.
- A stream has its own window. What its reader has not asked for waits off the heap, as it did in gRPC.
- Connections to other sites live on the tunnels' thread, and reach their tunnel without a socket.
- No request leaves before the right node has greeted, which is what lets a failure say "certainly not handled".

## The gain

Ten idle nodes with two parts shared four cores, and their threads were read from `/proc` for 15 s, 30 s after the start. Each column is one run. The host was busier in the second, as the last row shows.

| Cores | gRPC | Frames |
|---|--:|--:|
| Calls and tunnels | 0.69 | **0.43** |
| Times that those were scheduled a second | 5,800 | 3,700 |
| The tasks' thread | 0.70 | 0.76 |
| ZooKeeper's servers, as a control | 0.12 | 0.13 |

At 2M records/s, those threads went [from 1.6 cores to 0.9](fixed-cost.md#fewer-turns-and-fewer-messages), though other changes had a share in that.

## What went wrong

- The first version gave a piece all of its memory as soon as it was announced, and answered every ping however many answers were unread. A check with bad frames ended a node with a heap of 1 GB in both ways. That took a node's certificate, or a cluster without TLS.
  Both are bounded now, and so are [many large calls at once](bugs/large-calls-filled-the-heap.md).
- An upgrade must notice a node of an older format that is still running, and used to learn that from a refusal in gRPC. Now it goes by the first bytes of HTTP/2. We checked that against the network code of `7af7dd32`, with and without TLS.
  The older node is told nothing, and only sees its connections close.
