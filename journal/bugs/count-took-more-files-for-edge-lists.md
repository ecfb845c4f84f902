# `count` took more kinds of file for edge lists

It printed a wrong count for a Matrix Market file that was cut off, names with spaces, lists of neighbours of one length, the header `0,1` of pandas, a line of sizes above edges in both directions, and two long rows. It skipped a pair that began with `#31#` as a comment. And no option would count an edge that was by chance the sum of those above it.

**Found by** a tester, on real processes.

**Cause.** The size line of a matrix was not compared with its rows, and the doubts about a file without a header were too narrow.

**Fix.** Each of those files is refused, with its cause. `--any-id` turns the rule about sums off.

**What cannot be mended.** A two-mode graph whose columns are both numbered from 1 is, byte for byte, also an ordinary edge list. Its test demanded that `1 2`, `1 3`, `2 3` have no triangle. It was deleted for a time, and is a `@KnownBug` test in `CountFormatsTest` again, beside those of `0,1` within an unsorted list and of a later header of unknown words.

**Test.** `SavedFilesTest`.

**Cost.** At first two kinds of true edge list were refused too: one that begins with a lone edge `0 1`, and one of names with a label after each edge. The first is now judged by its second row. The second is counted if its first two columns share names and the labels are among neither's, and otherwise needs `--no-header --columns 1,2`.

A tester later saw that the true edge list `0 1`, `3 4`, `0 2`, `1 2` was refused, and that pandas' header was counted as an edge above a row with a negative id. The second row now decides only in a file with commas, which pandas writes by default. With spaces or tabs, the file is refused if no later row has 0, 1 or 2. A negative id no longer passes for one of those.

A blank line or a comment above the header then still hid the note. It is now given wherever the first row stands, and is left out only if the edge 0,1 comes again, since both readings then give one graph. We looked again at refusing these files. Even refusing only those whose count of triangles depends on that row would refuse `0,1`, `0,2`, `1,2`, and any sorted list whose first edge is in a triangle.

In the end we paid that price, since a note does not keep a wrong count out of a script, and one option settles it. [One rule](../plain-files.md#edge-lists) has replaced the doubts above. `CountFormatsTest.aFirstRowOfColumnNumbersIsRefusedIfTheCountsDependOnIt` tests it.
