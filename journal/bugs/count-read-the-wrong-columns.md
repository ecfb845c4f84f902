# `tercet count FILE` printed a wrong count, and exited with 0

Calls that were published as `timestamp,caller,callee,duration` gave 0 triangles, where 105 is right. `+47 912 30 001` was the edge from 47 to 912, an empty cell let a duration become a vertex,
two-mode graphs and lists of neighbours were read as edges, and `#DIV/0!` was a comment.

**Found by** a tester, with published data sets.

**Cause.** `count` had a forgiving reader of its own, which took the first two integers of each line.

**Fix.** It shares the reader of `ingest`, and refuses what leaves a doubt. [The design](../files-as-they-come.md#one-reader) has the rules and their cost.

**Test.** `CountFormatsTest`.
