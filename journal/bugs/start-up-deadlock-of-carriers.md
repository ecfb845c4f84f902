# A node could hang for good as it started

**Found by** a run on separate machines.

**How it showed.** One of 120 nodes never joined at `89176b4e`. It had `--jvm-warm-up 15`, logged that its warm-up had not ended, and then did nothing more. Killing it and starting it again was enough.
That is once in about 400 such starts on separate machines. It is probably also why [one local cluster of 21](../record-cost.md#the-whole-against-the-release) never became ready.

**The cause** is a deadlock among the JDK's own locks, which `jcmd PID Thread.dump_to_file` showed. A node runs its virtual threads on [one carrier](../fixed-cost.md), and the JDK had added a second.

1. A task of one scratch node was in the static initializer of `PackedReport`. That pins it to its carrier. It waited for the lock of a jar, to load a class.
2. A task of another scratch node waited for the same initializer, which pinned the other carrier.
3. A third task had left its carrier to wait for the lock of the JDK's list of cleaners, which is taken whenever a file is opened. That lock had become free for it, but it had no carrier to go on with.
4. The ordinary threads that wanted the list queued behind that task. We infer that the holder of the jar's lock was among them, since reading a class registers a cleaner too.

**Wrong guesses.** We had looked for ports that collide and for a cycle among class initializers, and found neither. We also bounded the wait for the warm-up. That does not help here, because the real node needs the same carriers.

**What it takes.** Several virtual threads must run code for the first time at once. The warm-up has several scratch nodes in one process that do just that. A node without it is far less exposed, since its tasks take turns, and its requests have ordinary threads. The pipes of the voters' detours were virtual threads too.

**Fix.** The deadlock needs a virtual thread that could run and has no carrier, and that no longer lasts. `Carriers` gives the JDK's pool an empty job twice a second. If the last one still lies there, a new ordinary thread runs the pool's waiting work, and then ends.
It may get stuck in the same initializer, and the next one then goes further. So such a start loses a second or two.

| Option | Why not, or why |
|---|---|
| Initialize the node's classes on an ordinary thread first | Loading any class pins a carrier too, and so does linking a lambda. The JDK's and the libraries' classes cannot all be listed, so it would only be rarer. |
| More carriers | That too only makes it rarer, and [costs processor time](../fixed-cost.md). |
| Raise the pool's parallelism while it is stuck, through its MXBean | By the JDK's source, the pool starts a carrier only when a job enters an empty or a full queue. In this deadlock its queues are neither. |
| An ordinary thread that waits for the pool to fall quiet, and so runs its jobs | Chosen. It does not matter which lock or class is involved. The pool is found through a carrier's thread, which a later JDK might hide. The node would then warn, and the test would fail. |

The detours' pipes now have ordinary threads, so a long turn of a task no longer holds up ZooKeeper either.

**A second guard.** `TurnWatch` halts a node in which no task has taken a turn for two minutes, whatever the cause. It counts only while its own thread wakes on time, so a pause or a starved host begins the count again. A halt no longer waits more than 5 s for its line in the log.

**Cost.** Four more wake-ups a second, and two threads for each connection that goes through a detour.

**Tests.** `CarriersTest` has every carrier wait in an initializer for a task that has none, and hangs without the fix. `TurnWatchTest` covers the second guard. The original hang was too rare to repeat.
