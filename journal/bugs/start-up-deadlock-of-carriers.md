# A node can hang for good as it starts

**This bug is open, and has no test.**

**How it showed.** One of 120 nodes never joined at `89176b4e`. It had `--jvm-warm-up 15`, logged that its warm-up had not ended, and then did nothing more. Killing it and starting it again was enough.
That is once in about 400 such starts on separate machines. It is probably also why [one local cluster of 21](../record-cost.md#the-whole-against-the-release) never became ready.

**The cause** is a deadlock among the JDK's own locks, which `jcmd PID Thread.dump_to_file` showed. A node runs its virtual threads on [one carrier](../fixed-cost.md), and the JDK had added a second.

1. A task of one scratch node was in the static initializer of `PackedReport`. That pins it to its carrier. It waited for the lock of a jar, to load a class.
2. A task of another scratch node waited for the same initializer, which pinned the other carrier.
3. A third task had left its carrier to wait for the lock of the JDK's list of cleaners, which is taken whenever a file is opened. That lock had become free for it, but it had no carrier to go on with.
4. The ordinary threads that wanted the list queued behind that task. We infer that the holder of the jar's lock was among them, since reading a class registers a cleaner too.

**Wrong guesses.** We had looked for ports that collide and for a cycle among class initializers, and found neither. We also bounded the wait for the warm-up. That does not help here, because the real node needs the same carriers.

**What it takes.** Several virtual threads must run code for the first time at once. The warm-up has several scratch nodes in one process that do just that. A node without it should be far less exposed, but its requests are virtual threads too. The last release has the same single carrier.

**Possible cures, none tried.** The node could load and initialize its classes on an ordinary thread before its first task. More carriers would only make it rarer, and cost processor time.
