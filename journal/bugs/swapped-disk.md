# A swapped disk gave wrong answers, and the alarm did not stop them

**Found by** starting a simulated node on another site's disk, with one bit of its `identity` file flipped. 207 of 300 default answers were wrong.
Three things had to go wrong together:

1. A damaged `identity` counted as none, so the node adopted the folder.
2. No other file named its owner, so another site's edges passed every checksum.
3. Tallies were compared only every 50 epochs, and a difference only froze T. By then T had passed the error, and the tallies went on answering.

**Fix for 1 and 2.** Every file has a label, and a node reads all labels before it starts: see [file-labels.md](../file-labels.md). `WrongDiskTest` holds it.

**Fix for 3.** Each tally now gossips a fingerprint for each of its last 24 epochs. Half of it covers the whole graph's counts, which all tallies share. The other
half covers every change to its own part, which only its other replica shares. That half was not in our first design: with only the totals compared, a node
that had another site's *tally* would have had the right totals and the wrong subscribers.

- T is not published while two reports disagree, and a tally compares itself with the reports that it has heard before each reply.
- The disagreement is then recorded in the registry, and that generation never answers again. If it lasted only while both sides were alive, stopping the
  right node would have ended it in favour of the wrong one.

**Who is right?** We do not let a majority decide. A wrong slice sends its credits to whichever tallies happen to read from it, and those can be most of them.

**The way out** is `tercet replan`, which recounts from the first-seen logs. It is not automatic. The cause is a bug or faulty hardware, and if it has also reached
a log, a recount makes every tally agree on the wrong count and then deletes the evidence. So status names the nodes whose tallies stand out, and an operator
can copy the folders and stop a suspect machine first. The price is an outage of answers until somebody acts.

`DisagreementTest` gives a node a graph with extra edges, or another site's tally, under valid labels and checksums. No answer may be wrong, the dispute must outlast that node, and a recount must end it.

**Not caught:** an error that all replicas make alike; a replica more than 24 epochs away from all others, until it catches up; a bit that flips in a tally's table
in memory; and, once in 65,536 times, the first wrong epoch.

A last hole was found by reading: a node cached searches for rings by their window alone, and would have served one from before the dispute after the recount.
