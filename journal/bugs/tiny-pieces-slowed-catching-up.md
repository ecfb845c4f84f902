# With a cramped tuning, replicas caught up too slowly

**Found by** the simulation. Five seeds with a cramped tuning, 3000205, 3000251, 4000007, 5000019 and 11000059, had a replica that was still catching up after 120 s. T was fresh in all of them. No release had this bug.

**Cause.** [The work on narrow sites](../narrow-sites.md) sends a feed over a slow link in pieces of a sixteenth of the usual size. That is 2 kB as shipped. A cramped tuning has pieces of 200 bytes, so these had 12, each with a message's overhead.

**A wrong guess.** I saw one seed first, traced it to a replica that copied no file for 98 s, and listed it as an older bug in the copying of files. Four more seeds of the same kind, where the run before had none, showed that it was new.
What I had read there still holds: `Mender.mend` takes a file only once the replica's own log has reached that file's epoch. So a log that catches up slowly can stay behind every new file of a source that rewrites often.

**Fix.** The pieces on a slow link have 2 kB, or the usual size if that is smaller. The shipped value is unchanged.

**Held by** those seeds, which are in the default set.
