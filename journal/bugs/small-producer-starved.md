# In an overload with very large batches, a producer of small ones was starved

**Found by** a tester, on real processes, where it had no acknowledgement for 40 s. On the simulated runtime that lasted 62 s.

**Cause.** One large batch overdraws its lane's limit for seconds. When room came again, the next large one took all of it, so a small batch got in only if it happened to be first.

**Fix.** A lane keeps a `Reserve` for batches that are at most a sixteenth of the largest that it has lately been offered. While counting has no room for the first batch in the queue, they may overtake it.
The check that refuses a body unread now goes by its length too.

**Test.** `SmallProducerTest`.

**Cost.** In such an overload a lane may hold a sixteenth more, and T is that much older.
