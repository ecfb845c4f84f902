# Taking files as they come

**Problem.** `ingest` took only lines of `a,b`, and no real file of call records looks like that. Counting a graph of one's own needed a cluster and invented sites.
But being forgiving once [counted the wrong person](bugs/two-parsers.md), and an edge cannot be undone.

## Call records

The reader finds the two fields, libphonenumber rewrites them, and `SubscriberReader` has the last word. libphonenumber alone would guess: it reads letters as keypad digits,
and the point in `201555012.0` as punctuation. So only digits, `+`, spaces, hyphens and brackets reach it.

Bare digits can be national, or international without the `+`, and real files mix the two. Of 10,000 random valid national numbers in each country, this many were
also a valid international number: Spain 1.4%, Norway 1.9%, Singapore 2.5%, the US 8.9%. Preferring either reading would silently miscount, so those are rejected,
unless the user says `--national`.

A quoted field may hold a line end, so reading line by line could take the inside of a note for a record. Rows are therefore parsed as true CSV. The price is that broken
quoting stops the ingest, even with `--rejects`.

Parquet is read by Hardwood, which is 0.7 MB, needs no Hadoop, and uses codecs that Kafka's client already brings.

Normalising is slow: 600,000 rows with `--region` took 31 s of CPU, in one run on an overloaded machine. A large backfill should run several files at once.

## Kafka's messages

JSON and Avro go through the same rules as a file's fields. Avro has no tags, so a message from another schema can decode to plausible numbers. Bytes left over are often the only sign, and make a dead letter.
A schema registry that is down ends the source instead, because the message is not at fault. Its client is one HTTP request, and has been tested only against a stand-in.

## Counting a file

`tercet count FILE` has a small counter of its own, on one thread. The cluster's counter is built for updates, and the recount that checks clusters has to stay independent.
Ids there may be 0 and never reach a cluster, so its parser was at first a separate and forgiving one. That was a mistake: see [one reader](#one-reader).

Each figure is a whole process, reading included, in seconds. The machine was badly overloaded (a load of 88 to 133 on 32 cores), so trust only large ratios.
The ranges are of three runs. NetworkX 3.6.1 ran once on the last graph, where both also wrote every vertex's count.

| Graph | Triangles | Tercet, wall | Tercet, CPU | NetworkX, wall | NetworkX, CPU |
|---|--:|--:|--:|--:|--:|
| CollegeMsg | 14,319 | 0.9 to 1.4 | 1.4 to 1.5 | 0.5 to 0.8 | 0.4 to 0.6 |
| ca-GrQc | 48,260 | 0.8 to 1.2 | 1.1 to 1.2 | 0.4 to 0.9 | 0.4 to 0.7 |
| ego-Facebook | 1,612,010 | 0.8 to 1.3 | 1.1 to 1.3 | 1.0 to 1.2 | 0.9 to 1.1 |
| R-MAT, 5M lines | 565,791 | 6.4 to 9.6 | 6.8 to 8.5 | 146 | 126 |

The first three counts are the published ones. On the last graph, the two agree on all 464,677 vertices. NetworkX wins on the two smallest graphs.

Later, beside igraph 0.10.2 through Python (`Read_Ncol`, `simplify`, `transitivity_undirected`), in turn, three runs each, at a load of about 30 to 40. The counts agreed.

| Graph | Triangles | Tercet, wall | igraph, wall |
|---|--:|--:|--:|
| ego-Facebook | 1,612,010 | 0.8 to 1.0 | 0.3 to 0.4 |
| 10M lines among 1M phone numbers | 5,659,393 | 10.8 to 12.6 | 70 to 88 |

igraph's time includes looking the numbers up as names, which it needs for ids that are not dense. We did not time its counting alone.

## One reader

The forgiving parser [gave wrong counts](bugs/count-read-the-wrong-columns.md), and `ingest` itself had three paths that [each refused something else](bugs/ordinary-files-were-refused.md).
Now `Heading` finds the header and the delimiter, `TextRows` splits the rows, and an `Ids` turns fields into ids. The two commands differ in their `Ids`, and in that `count` allows the habits of graph files.

- **Commons CSV no longer splits the rows.** It has no runs of blanks as a delimiter, and does not give a row's own lines, which the check for stray quotes and the file of rejects need. `Fields` does it in about a hundred lines.
- **`ingest` guesses less than `count`.** We first let both take `from` and `to` from any header. But in `number,from,to` those are times, which look like telephone numbers, and an ingest cannot be undone.
- **A comment is a header only if it has usual names.** At first `# Time of export` was read as a time and two ends, which gave a wrong count. Such a doubt is now a refusal.
- **Positions need `--no-header`.** Reading `--columns 1,2` as names where the first row has them would have taken the edge `1 2` for a header.
- **A row of totals is known by its sums.** Among small ids that alone is wrong: `1 2`, `1 3`, `2 5` is an ordinary start. So small sums need five rows, and must exceed every id before them.
- **Other formats of integers are told by their shape,** in `EdgeListDoubts`. Such a rule can be wrong, so it only ever refuses, and the message says how to overrule it.
- **The first row settles whether ids are names.** If every field could be a name, `NA` would be a vertex. Letting the first *id* settle it was wrong: one withheld caller in the first row made every later row bad.

Whole processes on two cores of a busy machine, old and new in turn, in seconds of wall time. The ingests went to a stand-in for a node.

| | Before | After |
|---|--:|--:|
| `count`, 10M lines among 1M ids, at first | 7.1, 7.8 | 9.4, 8.5 |
| The same, once ids were looked up 4,096 at a time | 6.2, 5.2, 6.9 | 6.1, 5.7, 5.5 |
| `ingest`, 10M bare pairs | 4.7, 4.6 | 6.0, 5.2 |
| `ingest`, 3M rows of four columns | 4.1, 4.0 | 3.6, 3.1 |

Bare pairs used to go through the HTTP API's parser, which allocates nothing, and now take about half as much CPU again. That is still about four times a reference site's rate.
