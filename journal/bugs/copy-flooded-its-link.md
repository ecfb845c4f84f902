# A change of plan copied faster than its link could carry

**Found by** a tester, who read `Pace` and then wrote a scene with links of 10 Mbit/s and eight parts. The simulation shows it too: with no fault, T passed 15 s.

**Cause.** A copy went by what a leader can read, which is 1 MB of files a second in each part. Nothing looked at the link, though the copy travels beside the source's credits, and T waits for it. Twelve parts then send well over 100 Mbit/s, and the narrowest reference link has 300. The pause for a late T comes only at the horizon, ten seconds of steps later.

**Fix.** A copy takes no more of its narrowest link than a replica's move does, which is 40%. It counts 12 bytes for each edge of the classes that are gained, from one sample of their sizes.

**A wrong guess.** I first took the bytes to send from the size of the source's files, which needs no sample. T stayed within 0.8 s, but the files of a young graph are mostly logs, and a copy of 6 million edges began at a pace of half an hour, where 40% of the link carries it in under three minutes.

**What it costs.** A copy over a narrow link takes longer, and status' first estimate does not know of that until the copy has begun. The configured capacity counts, so a link that has narrowed since is still met only by the pause.

**Held by** `SlowTransferTest.andIfTheLinksAreNarrow`.
