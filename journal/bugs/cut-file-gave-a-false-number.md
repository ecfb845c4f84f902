# A file that was cut short gave a false number and exit code 0

A file was emptied in place during an ingest. Of 8,999 rows, 6,953 were neither saved nor reported, and a callee without its last digit became a subscriber. A file that was cut off beforehand did the same, and a cut in a time moved the call by five hours.

**Found by** a tester, on real processes.

**Cause.** Any end of the input was taken for the end of a whole file.

**Fix.** After each read, `SteadyFile` checks that the file has not shrunk, and that the bytes just before are still those that it gave. If the file has changed at all, it compares a checksum of everything at the end. `LastField` rejects a last field without a line end if it may be the start of a longer number or time. At first that missed a cut among ids of many lengths. Now `ingest --any-id` rejects such a last id if any id above it is longer.

A later tester found three more cuts that got through, on real processes.

| The last line | Cause | Now |
|---|---|---|
| `2026-12-2` or `25/12/20` below whole times, or `10:05:00` below `9:58:00 PM` | Only a lost zone or half of the day was looked for, and only below a time of the same width | A time that is the start of the one above is rejected, unless it has lost only its seconds |
| An Irish number, cut to the length of an Icelandic one above it | Lengths were compared by the first two digits | They are compared by the whole country code. An invalid number is in doubt whenever more digits would make it valid |
| `12 3` in a list whose rows have weights, in `count` | The missing field was not noticed | An id is in doubt if its row has fewer fields than all above it |

| Option that was not taken | Why |
|---|---|
| Fail if the size or the time of change differs | A switch appends to its file all day, and such a file is safe to read |
| Compare only at the end | The row at the seam has been sent by then |
| Reject every last line without a line end | Editors and many programs save whole files so |

**The guesses are gone.** `LastField` refused whole files, such as one that ends in a German number or a short id. It still missed a cut inside an id that was longer than all before it, since that is, byte for byte, a whole file as editors save it. So it was deleted, with the test of that case, which could never pass. A last line is now judged like any other, and the manual says that only gzip shows a cut.

Most cut numbers are still rejected, because [every number needs a length of its country](../plain-files.md#numbers). What gets in is a cut that leaves a valid row: an id under `--any-id`, a number of a country with several lengths, or a time that is still a time.

**A narrower rule came back.** Of 95 cuts that a tester made, 14 gave a false telephone number, and a false edge can only be removed by an erasure, while a refused line costs one line end. So `LastRow` rejects an unended last line if more digits would make its number another valid one, or if its time has the shape of the start of the one above. Comparing only lengths refused `CET` below `CEST`. It asks the library and not the table of lengths, so Singapore's and Brazil's ordinary numbers pass. Gzipped files are exempt. A whole file that ends in a German number without a line end is refused again, and we accept that. A cut in a plain id stays open, and has its `@KnownBug` test again.

**Test.** `OrdinaryFilesTest.unlessItsNumberMayHaveLostDigitsAndNoChecksumSaysOtherwise`, `SavedFilesTest.aLastTimeThatIsCutOffIsRejected`, `OrdinaryFilesTest.aFileThatIsEmptiedOrOverwrittenWhileItIsReadGivesNoFalseEdgeAndFails`, and the three after it.
