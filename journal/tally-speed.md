# What a row of credits costs

## The problem

In a profile of ten nodes on `carrier`, the tallies took 1.9 to 2.9 µs of a record's 8.5 to 13.4, and their surge windows 0.75 to 1.2. No other stage took as much.
Four replicas tally each row. The replica that is asked also adds it to each window, and later takes it out.

`RowBenchmark` repeats that work without a cluster. Two tallies take turns, so that each finds the caches cold. Each grows to 3 million subscribers and takes 80,000 rows an epoch, which is
about what one has in a local cluster at 2M records/s. *Analysts* ask for the top 20 of 60 s in every epoch. *Alerts* ask for the top 10,000 of 10 s every 5 s.

```
mvn -pl modules/protocol/tally -am test-compile
java -Xms1g -Xmx1g -XX:G1HeapRegionSize=8m -XX:+UseTransparentHugePages -XX:InlineSmallCode=500 -XX:FreqInlineSize=120 \
  --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED -cp CLASSPATH dev.tercet.tally.RowBenchmark DIR 2 3000000 80000 200
```

CLASSPATH is the module's test class path. The two options about inlining are a node's own.

## The roofline

A loop in C that reads 5,000 random records of a cold table took 11 to 16 ns for each, on a busy machine. Sorting the ids first made no difference. Small pages cost nothing more in one of two runs, and took 21 to 27 ns in the other.
In this table only the 12 ns of a miss are measured. The rest is reasoned.

| Least work for a row | ns |
|---|--:|
| Three overlapped misses: the slot and the record while preparing, and the record again at the commit | 36 |
| Decoding, hashing, sorting, packing, unpacking and writing 6.5 bytes | About 20 |
| **Applying** | **About 55** |
| **A window:** one line of counts as the row enters and one as it leaves, streamed at 10 GB/s | **About 13** |

Applying took five times its floor, and now takes a little over twice. The analysts' window is within one and a half times.

## Each step by itself

These are nanoseconds of processor time for a row, in three runs each, on a virtual machine with 32 AMD EPYC cores. Each step includes those above it.
All steps ran side by side, so they competed for memory as a node's tallies do. Every run gave the same hash of all entries and answers. A difference under a tenth may be noise.

| Step | Applying | Analysts | Alerts | What it costs elsewhere |
|---|--:|--:|--:|---|
| Before | 315, 285, 300 | 32, 30, 37 | 79, 73, 93 | |
| 1. `Cells` in native memory are reached by address, through a constant segment | **256, 226, 239** | 30, 28, 28 | 74, 69, 68 | Each access has a third way to go, beside the heap and a file |
| 2. Slots and records are read in loops that do nothing else | **227, 198, 209** | 30, 29, 30 | 78, 71, 75 | Step 6 replaced these loops |
| 3. A row's amounts take 32 bits, and are sorted in one word with its id | **204, 178, 198** | 30, 29, 30 | 72, 71, 76 | A row of 2,048 triangles or 256 contacts and more takes an object |
| 4. A window slides in one loop instead of three | 210, 189, 195 | **21, 21, 21** | **62, 56, 58** | Nothing |
| 5. `Leaders` names only those who stay in the lead | 228, 177, 180 | 21, 19, 20 | **43, 39, 39** | 32 bytes of heap for each place in the ranking, while it is made |
| 6. `Prefetch` collects addresses first, and then reads them | **195, 159, 165** | 21, 20, 20 | 42, 38, 39 | Spilled cells are not fetched ahead |
| 7. A commit unpacks columns by the batch, in one pass | **178, 157, 154** | 22, 23, 22 | 45, 45, 44 | The windows were a tenth slower from here on, and we did not find out why |
| 8. A window stays as far behind T as its caller | 182, 157, 159 | 23, 23, 22 | **28, 27, 27** | A caller who suddenly asks about the present waits for up to 32 epochs of sliding |

| Alone on the machine, in turn | Splitting and summing credits | Applying | Analysts | Alerts | All |
|---|--:|--:|--:|--:|--:|
| Before | 71, 69, 65 | 290, 278, 246 | 31, 30, 28 | 75, 72, 67 | 466, 448, 406 |
| After step 8 | 68, 69, 67 | 129, 137, 125 | 20, 20, 19 | 24, 24, 23 | 241, 250, 234 |

Steps 1 to 7 change no byte that is stored or sent. Two more changes do not show in this benchmark, and were not timed by themselves.

- **Each tally is asked only for its share of a long ranking.** The alerts asked every tally for 10,000, and its duty kept 10,000 in all. A hash spreads the leaders evenly, so each is now asked for its share and five standard deviations more.
  That is 5,378 with two parts, and 449 with thirty. The answer stays exact: if some tally's list ends before the merged one does, all are asked again in full, which costs one more round within the site.
- **Twice as many credits are unpacked at once,** since their rows take 12 bytes instead of 32. An epoch that brings a tally over 2 MB is decoded half as often.

## In a cluster

`bin/suite --depth sample --seconds 35 paced` sends `carrier` at 2M records/s to ten nodes on 32 cores, and measures the last 20 s. The builds took turns, and the sampled recount found every answer right.

| | µs a record | Busy cores | p99 from record to answer, s |
|---|--:|--:|--:|
| Before, `da7e8296` | 11.9, 11.7, 10.9 | 23.8, 22.6, 21.8 | 2.57, 5.03, 1.29 |
| With all of the above, `9d656381` | 10.0, 9.7, 10.5 | 20.0, 19.3, 20.9 | 1.21, 1.23, 1.21 |

The medians differ by 1.7 µs, and the last pair by only 0.4. The benchmark of rows predicts about 1.0. The host took much processor time from the second run of the older build, so its 5 s say nothing about the code.
The graph is young in so short a run. The peak rate, the settled graph and spilled tables were not timed.

## What failed

- **"A short loop is enough to overlap the misses."** After step 2 a record still took 27 to 35 ns to fetch, where C took 12. A read through a page table, a bounds check and a segment has some nine branches, and we think that
  those stop the processor from looking further ahead. With the addresses in an array, the profile shows the same 12 ns as C.
- **Fetching a window's counts ahead** was the old code's way, and lost to a plain loop. Ids come in ascending order and nearly every line is touched, so the hardware fetches ahead by itself. Unpacking a window's rows by the batch
  lost too, 21 against 18 ns in one run.
- **Reading a credit's head and gap with one load** gained nothing: 76, 83 and 83 ns for splitting and summing, against 79, 76 and 77. It was in the runs of step 8, and was then taken out.
- **Dealing loose credits as whole words,** without decoding them for a visitor, gained nothing in one run on a busy machine. The radix sorts are the largest item there, and that stage is as slow as it was.
- **Reading every cell on the heap as a whole word** made `Cells` shorter, and passed all of the tally's tests. But the alerts keep cells in an array of ints, and `AlertsTest` halted a node. Each width has its own access again.

## What is left

About a quarter of applying is now cache misses, and the rest is spread thinly over decoding, probing, sorting and packing. Two ideas were not built.

- A commit that follows each shard's preparing at once would find its records in the cache, and save one miss of three. But the table must not change before the entry is written.
- The shares that a part sums are sorted already. Merging them should beat sorting again with two parts, and lose with many. That was [built later](pass-speed.md).

[tally-twins](tally-twins.md) is about doing the work fewer than four times.
