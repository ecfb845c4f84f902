# `count` trusted a header's names, and ignored what a file said of itself

Each of these gave a wrong count with exit code 0, for a graph of 5 triangles.

| File | Now |
|---|---|
| pandas' unnamed columns `0,1,2` in Parquet, taken as the pair "1 2" | That pair is not usual beside a column 0 |
| `person,target,source`, where the last says where the fact was learnt | `GuessedEnds` compares the columns' values under every guessed header, as was done without one |
| KONECT's removals and its number of rows, and Matrix Market's banner in other spellings | `Heading` and `RowCount` heed them, and SNAP's and psql's counts too |
| Entries of 0 in a matrix or under `weight` | They are refused unless the user names the ends |
| A `.bin` of 32-bit pairs | It is refused if the halves of its ids draw on the same values |
| A later header among names | It is refused if its words are usual in headers and are in no other edge |
| pandas' `0 1` below any comment | Only SNAP's own comments excuse it |

Seven ordinary files were refused, among them psql's table and R's `write.table`, and are now read.

**Found by** a tester, with the command.

**What we rejected.** Comparing every two columns refused `source,target,source_country,target_country`, whose countries share more than the ends do. So a rival pair must include one of the ends, unless those share nothing. For 32-bit pairs we thought of a test on the first rows, which would have served `ingest` too, but it would refuse ids that are made of a shard and a counter.

**A fault of ours.** At first any quoted number before one field too many was taken for R's name of a row. A tester showed that a fully quoted file whose header forgot its weight was then shifted by a column, and that `ingest --any-id` saved those false edges. Now only `count` makes that guess, the rows must be numbered from 1, and the next field may not be a quoted number.

**Tests.** `CountFormatsTest.aHeadersNamesAreHeldAgainstTheValuesBelowThem`, and the six after it.

**Cost.** The first lines of a SNAP file, taken as a sample, are refused until its comment of sizes is removed. A list with true weights of 0 needs `--columns`.
