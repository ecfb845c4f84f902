# A cache that was resized never filled

**Seen** on [ten machines with files of the real size](../real-size.md). Two nodes had caches for four fifths of the files that they computed on, and still read a page for every lookup. After a minute, their memory had hardly grown. No answer was affected.

**Cause.** A resize put the clock's hand on the last slab, whose frames it had just emptied. The hand soon wrapped round, and evicted the first frames, though most of the others were free.
While half pages grow, a cache is resized every second, so it never held more than a few seconds' reads. On one machine the caches are so small that a second's reads fill them.

**Fix.** A cache takes its free frames before it evicts any, and a resize leaves the hand alone. That also puts the frames of a rewritten file to use at once.

**Test.** `ShardTest.aCacheThatIsResizedAllTheTimeStillFills`.
