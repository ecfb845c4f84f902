# Encoding the largest batches ran a node out of a small heap

With one part and the least heap that was allowed, 224 MB, three producers at each site sent batches of a million records. A node ended with `OutOfMemoryError` within a minute, in three runs of three. Nothing was lost. The last release had this too.

**Found by** a tester, on real processes.

**Cause.** A batch was charged 16 bytes a record, but sorting and packing it takes two to three times as much again. That was outside every quota, and all batches could do it at once. An encoding also went on after its batch had been refused for taking too long.
Besides, [the heap's budget](../bounded-heap.md#one-budget) left a quarter for all that it does not add up, which was 56 MB. In the tester's heap dump, all but the batches and their encoding took about 105 MB.

**Fix.** It has three parts.

- A batch of over 10,000 records reserves 64 bytes a record while it is encoded, of an eighth of the heap, and charges that to the budget. The first in the queue always goes ahead and waits for nothing else, so nothing can deadlock. One whose deadline passes in the queue is refused with `not_ready`, and is never encoded.
- The budget leaves at least 128 MB aside.
- A node needs a heap of at least 352 MB, however few parts it leads.

**What was tried.** Each row is one run of the tester's load, on four cores.

| Build | Heap | Result |
|---|---|---|
| The queue, and 96 MB left aside | 224 MB | A node still died, after nearly two minutes |
| The queue, and 128 MB left aside | 224 MB | All lived for 150 s, but near the end each needed full collections, with up to 140 MB alive. That is too close, hence the third part |
| The same, with two parts, which is the most for this heap | 352 MB | All lived for 240 s. Other work shared the cores, and each node had about 30 full collections, with up to 234 MB alive |

**Cost.** A node with a heap under 352 MB must be given more. Under 1 GB, batches of a million are encoded one at a time. Under 512 MB, fewer batches and large reads fit side by side.

**Test.** `EncodingRoomTest`, `HeapBudgetTest.aSmallHeapKeepsMoreThanAQuarterForWhatIsNotAddedUp` and `NodeTest.evenOnePartNeedsRoomForTheLargestBatches`.
