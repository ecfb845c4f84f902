# Calls were saved hours or months off

| Written as | It was read as | Now |
|---|---|---|
| `07:05 PST` or `04:05p`, with `--time-zone` | A time in that zone, without the word | A word must be a name with one meaning, or the given zone's own at that moment |
| `11-DEC-26`, with `--date-order mdy` | 12 November | Rejected |
| A local time in Parquet's INT96 | UTC | Refused, unless Spark wrote it or the user says UTC |
| 00:15:30 as the integer `1530` | 15:30 | Rejected |
| `16:05-16:10` | An offset of 16 hours | Rejected |
| In Python or Java, a time 200 days ahead, or 202701081505 | Now, or 1976 | Refused |
| In Python, the times of a sorted frame beside a list of pairs | Another row's time | Taken by position |

Times as C, Cisco and Oracle write them were rejected, and so was a backfill's doubled hour, though both readings gave one day. `count` could not try any of this beforehand.

**Found by** two testers, on real processes.

**Cause.** Wherever the reader did not understand a part of a time, it went on with a default.

**Fix.** Each such default is now a rejection. A zone's short names come from the JDK, which also settles `01:30 CDT` and `01:30 CST` in the doubled hour. `count` takes the options for times, and shows the earliest and the latest call.

**Test.** `CallTimesTest`, `SavedFilesTest`, and `test_times_and_numbers_that_the_command_would_not_save_are_refused` in `test_tercet.py`.

**Cost.** A column of HHMM is rejected from ten o'clock on. Judging it by the other rows would not work for Kafka, where a replay must read each message as before. A file of INT96 from Hive or PyArrow needs `--time-zone UTC`.
