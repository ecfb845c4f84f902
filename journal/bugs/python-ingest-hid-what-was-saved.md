# The Python client did not say that part of a table was saved

`ingest` sends a table in batches. If a later batch was refused, as when the token's quota ran out, the error was that batch's own, with `may_be_saved` false. It read as if nothing had been saved, although the earlier rows were counted.

**Found by** a tester, by reading. It was shown against a stand-in for a node, and not on real processes.

**Cause.** The error of one batch was passed on as that of the whole table.

**Fix.** The error keeps its code, says how many rows are saved, and has that number as `saved_rows`.

**Test.** `test_an_ingest_that_fails_part_of_the_way_says_how_many_rows_are_saved`, in `clients/python/test_tercet.py`.

**Cost.** None.
