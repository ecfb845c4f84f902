# The feed of changes never recovered if its topic took long to read

After an outage, `changes --to-kafka` announced a new snapshot, read its topic for four minutes, and began again, without ever giving a watermark.

**Found by** a tester, on real processes with a real broker.

**Cause.** It chose the snapshot's watermark before it read the topic, and that had left the history by then.

**Fix.** It chooses the watermark once the topic has been read.

**Test.** `OtherSystemsTest.aSnapshotsWatermarkIsChosenOnceTheTopicHasBeenRead`.

**Cost.** None.
