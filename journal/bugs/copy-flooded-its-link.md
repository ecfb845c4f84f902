# A change of plan copied faster than its link could carry

**Found by** a tester, on real processes: five sites with links of 2 Mbit/s, which the configuration stated, eight parts and 6 million edges, and almost no load. Ten seconds after `tercet replan`, T stood still, and it was 44 and 60 s old in two runs when they were stopped.

**Cause.** A copy went by what a leader can read, which is 1 MB of files a second in each part. Nothing looked at the link, though the copy travels beside the source's credits, and T waits for it. Twelve parts then send well over 100 Mbit/s, and the narrowest reference link has 300. The pause for a late T comes only at the horizon, ten seconds of steps later.

**Fix.** A copy takes no more of its narrowest link than a replica's move does, which is 40%. It counts 12 bytes for each edge of the classes that are gained, from one sample of their sizes. In the tester's scene T was then at most 1.0 s old in the copy's first 100 s.

**A wrong guess.** I first took the bytes to send from the size of the source's files, which needs no sample. T stayed within 0.8 s, but the files hold every class of the source, and logs too. That scene's copy began at a pace of half an hour, and takes twelve minutes by its edges. My first note of this called the difference tenfold, because I had the links' width wrong.

**What it costs.** A copy over a narrow link takes longer, and status' first estimate does not know of that until the copy has begun. The configured capacity counts, so a link that has narrowed since is still met only by the pause.

**Held by** `SlowTransferTest.andIfTheLinksAreNarrow`.
