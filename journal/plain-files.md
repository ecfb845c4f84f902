# Reading what is plain, and refusing the rest

**Problem.** Thirteen small files were made in the forms that other projects' users have reported, each with 5 triangles among 14 edges. At `3cb1708c` none came out right. Two saved false subscribers with exit code 0, five were miscounted, and six ordinary ones were refused. Two refusals suggested `--any-id`, which then gave a wrong count.
The readers had grown by one guess for each earlier fault, so we looked for one rule for each kind.

## Numbers

Without `--region`, any 7 to 15 digits were a subscriber. `22014792702046`, a route's prefix before a Norwegian number, became a second person, and so did Mexico's old `+521`.

| Option | Verdict |
|---|---|
| Every number must be valid for libphonenumber | `--region` does that, and [is many times slower](files-as-they-come.md#call-records). It also rejects ranges that are newer than the library |
| Reject a number if its tail is a valid number | Not tried. A true number may have such a tail by chance |
| Allow one digit too many, since plans grow | It lets in Mexico's `1` and a dialled extension |
| **A number needs one of its country's lengths** | A look-up in a table. It also catches most cut numbers, and national ones without their code |

The rule has one exception. The reference topology has 180 million subscribers each under 47 and 65, so its numbers have nine digits where the real ones have eight, and tests, scripts and the manual's examples use them. We first let all such digits pass unless they had a `+`. That broke a test of our own that adds one, and still let in a real number with one digit too many, as switches write it. Now they pass if the nine digits begin with 0 or 1, as no real subscriber's do. Binary files are not checked for length, since the generators use the whole range, and write random outsiders too.

Mexico's and Brazil's old mobile numbers are rewritten rather than rejected, because each has exactly one form today. Brazil's old form has a landline's length, so lengths alone would have missed it.

**Python** has no libphonenumber, and stays one file that needs only pandas. Debian's `phonenumbers` is several years behind the command's library, so the two would have disagreed anyway. The client has a table of codes, prefixes and lengths, which `PythonNumbersTest` compares with the library.
We gave both readers 15,568 spellings of the library's example numbers. At first they saved 20 as different subscribers, all of Belarus, and Python kept a stray 0 in countries such as Chile. It now refuses those, and no spelling gives two different numbers. Python also took about 500 that the command rejects, mostly with the country code twice in a country of many lengths, which only the ranges can show.
All the ranges that matter are 22 KB of patterns. So both readers now have a rule that needs only 9 KB of them: a number that begins with its code again, and has a right length without it, must be valid as it stands. Python treats a 0 after the code in the same way, which matters in Italy.
Of 52,000 such spellings, the two read 51,392 alike, and none as two different numbers. Python takes 282, mostly `+1 1` before ten digits of no known range, and refuses 47 that the command takes. It also refuses four valid service numbers of under nine digits.

**Floats.** `4792704023.0` was rejected as perhaps rounded, but it is no more in doubt than the same digits without `.0`. The rule is now that every digit must be written. R's `1e+05` breaks it, and is taken only below a billion and with a small e. Our first idea was to take any exponent that is shorter than the plain digits, as R does. But awk's `4.42079e+11` passes that test, and is a rounded telephone number.

## Edge lists

`EdgeListDoubts` had a test each for matrices, lists of neighbours, transposed lists, digits in groups, names with spaces, times in the first column and likelier columns. The new files got past them all. `EdgeListShape` asks three things of a file without a header.

1. Its rows are alike.
2. Its first row is surely an edge, and not pandas' `0,1` or a line of sizes.
3. No other two columns share their values as much as the first two do. Two columns that are often equal within a row do not count, since ends seldom are.

| How to compare columns | Verdict |
|---|---|
| By their ranges, as before | It cannot see names, such as `anna calls bjorn` |
| By the values of the first thousand rows | In a sorted list, the first ids are small, and look just like weights |
| **By a MinHash of the whole file** | 32 KB a column, and nothing for bare pairs |

Demanding a header or `--columns` for every file with a third column would have been simpler still, but would refuse SNAP's temporal and signed graphs.

**Advice.** A refusal used to suggest `--no-header --columns 1,2`, which switches every check off. `--no-header` may now stand alone. It says only that the first row is an edge, so it is safe to suggest. A test follows each refusal's advice on twelve bad files, and must end in a refusal or in the right count.

We then wrote three graphs in 39 layouts, with integers, names, tuples and names with spaces: 312 files, some of them edge lists and most not. Each was counted, following any advice.

| | Right | Refused | Wrong |
|---|--:|--:|--:|
| `3cb1708c` | 49 | 202 | 61 |
| The three questions | 72 | 207 | 33 |
| Also, two columns of names must share one, and the second may not hold lists | 72 | 239 | 1 |

We had thought that two columns need no check, but `[1, 2]`, a line of JSON, and a name beside a list of names all split into two. The last was a TGF file whose labels are integers, which is also an edge list with an empty comment in it. Hence a fourth question: the rows above the first comment or empty line may not be a list of the vertices that follow.

**`0,1`** is refused unless that edge comes again, since the count of edges depends on it even where the triangles do not. Many of SNAP's files begin with that edge, so at first those with spaces were counted with a note. A note is no fix, and now only two kinds pass: those with comments above, which pandas does not write, and those with spaces whose first 50 ids come in order, as in ego-Facebook. A tester joined two of pandas' files, whose second header then passed for the edge coming again. So a repeat now counts only if it is `1,0`, or stands right below the first row.

Two more cases came later. An empty line above `0 1` had passed for SNAP's comments, and now only comments do. And `0,1` further down was always an edge, although a file with that header may have been joined on there.

| Rule for a later `0,1` | Verdict |
|---|---|
| Refuse it whenever the counts depend on it | That refuses every shuffled list that counts from 0 and has this edge, which is far more common than such a join |
| **Refuse it if no other row has the id 0, or if four or more rows above were in order and it is not** | It catches telephone numbers, lists that count from 1, and sorted exports |

A list that counts from 0 and is in no order has the same bytes with the header as with the edge, so that row is counted. `ColumnNumbers` holds all of this. `ingest` rejects the id 0, and Python reads no files, so only `count` had the fault.

**Files as people save them.** Six samples were written again in 263 ways, with other encodings, delimiters, titles, dates and stray cells. Four samples were counted, and two ingested into one cluster, which ended with just the 33 true edges. One silent fault showed: a NUL or a terminal's colour code made a second vertex of a name. That is now a bad line. Names that differ in case, by a full stop, in width or by markup are still different vertices.
Files made by hand showed two more, each of which added an edge: a header that came again in another case, and a line of sizes with the edges first. A no-break space or a mark of direction beside a name made a second vertex too, and is now dropped.
Among names, a later header with other words, such as `source,target` below `from,to`, was still read as an edge, until [a rule for usual words](bugs/count-trusted-names-and-ignored-comments.md).

## Quotes and folders

Spark writes a quote as `\"`, and RFC 4180 allows a field that ends in a backslash. An option would have been exact, but Spark's default output should need none. A line is read with escapes only if its quotes make sense in no other way.

A folder is read as Spark and Hive read it. A Delta table is refused, because its folder keeps the files of deleted rows, which could bring erased numbers back.

## Cost

Whole processes on four cores of a busy machine, old and new in turn, four runs each, in seconds of processor time. The last two only read, as `ingest` does, and send nothing.

| | `3cb1708c` | Now |
|---|--:|--:|
| `count`, 10M pairs | 8.6 to 11.5 | 7.2 to 8.8 |
| `count`, 5M rows with a time | 5.2 to 6.4 | 5.4 to 5.9 |
| `count`, 5M rows of names | 8.6 to 10.6 | 8.9 to 10.7 |
| Reading 10M pairs of telephone numbers | 5.1 to 6.0 | 5.2 to 6.3 |
| Reading 5M rows of five columns | 3.5 to 4.4 | 3.9 to 4.6 |

Python's `ingest` now takes about 2 µs for each distinct number, where integers used to cost next to nothing.

The later checks of [guessed ends](bugs/count-trusted-names-and-ignored-comments.md) and [rounded numbers](bugs/rounded-numbers-were-saved.md) were timed in the same way, on two million random rows and five cores of a busy machine, three runs each.

| | `025c0780` | `9b4cf2e3` |
|---|--:|--:|
| `count`, pairs | 4.5 to 4.6 | 4.6 to 4.8 |
| `count`, binary pairs | 2.5 to 2.8 | 2.6 to 2.9 |
| `count`, names with a third column to compare and a weight | 7.3 to 8.3 | 9.6 to 10.4 |
| `count --international`, which reads as `ingest` does | 5.6 to 5.8 | 6.0 to 6.4 |
| Python's `ingest`, up to its first batch | 3.1 to 3.2 | 3.6 to 3.8 |

Naming the ends with `--columns` skips the comparison.
