# Rounded numbers were saved as other people, and a frame was dropped

Python took floats of 32 bits inside an Arrow column or a category. Both it and the command took such floats once they were widened again, and a spreadsheet's `4.79123E+09` that was saved again as `4791230000`. Python also returned 0 and sent nothing for a frame whose numbers were both in its index.

**Found by** two testers, on real processes.

**Cause.** Python went by the name of a column's type, and took a frame without columns for an empty one. Nothing looked at more than one number at a time.

**Fix.** Python looks at the type of the values, and at the number of rows. `RoundedNumbers` and Python both refuse when all the first numbers of one length are round.

| Rule | Verdict |
|---|---|
| The file's first twenty numbers are multiples of 32 or of 1,000 | It misses a float as it is printed, `4791234600`. It also misses one rounded column, and a spreadsheet that rounds only from twelve digits on |
| **By column and length, a number ends in 000 or survives a float, exactly or as printed** | About one real number of ten digits in 200 is round. Twenty are asked of one column, since callers may all be switchboards, and six of both together |

Rows are held back while a length is in doubt, or the first nineteen would be saved before the refusal. A tester found that our first version called all of Bahrain's landlines round, since a float holds every number up to 16,777,216.

**Tests.** `OrdinaryFilesTest.numbersThatWereRoundedAndWrittenOutAgainAreRefusedBeforeAnyIsSent`, and two of the Python client's.

**Cost.** Made-up files of only round numbers need a `+` or `--any-id`. A file with fewer rounded numbers than those limits, or one in which an exact number of the same length comes first, still passes.
