# A list's file lost rows or listed wrong numbers, and reported success

Five rows under `number,reported_by,reason` listed two numbers, because three had the word `subscriber` in their second cell. The console listed +1 and +2 from a column that numbered the rows, took `+47 94100211/12` for one number, let an open quote swallow two rows, lost the letters of Excel's Windows CSV, and replaced a reason unasked.

**Found by** two testers, one with the command and one in a browser.

**Cause.** The command tried every line as a header. The console had a second, looser reader of its own.

**Fix.** `NumberFile` decides the header once. A later one must have the same names, and a line with a subscriber in it is never a title or a header. The console sends the file's bytes to `POST /v1/written-numbers`, which runs that reader, and it shows the numbers and any reasons that would be replaced before it adds them.

A tester then showed that [the new route could end a node](nested-list-filled-the-heap.md). The first version had also refused a date on a line of its own within a reason, a title of two lines, and a column `mobile` beside `msisdn`.

**Tests.** `NumberFileTest` and `ConsoleWordsTest`.

**Cost.** The console no longer takes a file of ids that are not telephone numbers. The command does, with `--any-id`. A reason that is not in UTF-8 refuses the file, since guessing an encoding would garble others.
