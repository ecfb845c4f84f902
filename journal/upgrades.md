# Versions, formats and a node's class path

**Problem.** Builds 60 commits apart both said 0.1.0, status showed no version, and no test had ever run two builds side by side.

## Telling builds apart

A version is the release and the commit, as in `0.1.0+4f1a91a`. Each node adds it to its gossip, as the last field, which older builds skip. A header on calls between nodes would cost
less traffic, but most nodes never call most others, so status would have had gaps.

Files, the registry's record and calls between nodes each had a format number of their own, and an older record passed the check. Now all three use `Build.FORMAT`, and any difference is refused.
The record's format is read before the rest of it, since a record that did not parse would have looked like a passing fault.

## Going on to a newer format

A build reads the files and the record of every format from `Build.OLDEST_FORMAT` on, but speaks only its own. The first node to join raises the record's format, and each node rewrites the label of its file `identity`.
Older builds refuse both. A node that was started too early must not do that to a running cluster, so it first calls every node. It exits if one of them refuses for its format, and goes on only if most voters answer.
Waiting for every node would be stricter, but one dead machine would then block the upgrade. `FormatTest` holds this.

## Testing an upgrade

`UpgradeTest` builds the last release from its commit, and moves six nodes from it to the build under test, one at a time, while records arrive. Change `LAST_RELEASE` there after each release.
At first it used a copy of the present sources under another version, because a fixed commit goes stale, and needs the history, which a source archive lacks. That proves the procedure, the launcher and the reporting, and took 100 s in one run.
But it cannot find an incompatibility, because both builds have the same code. It remains as what a checkout without that commit runs, and the test is then reported as skipped.
`bin/upgrade-test FROM TO` runs the same test between any two commits, and belongs before each release. It passed from the last commit without versions (`14edc47`) to the first with them.
Between formats it now [stops all nodes](entries.md#from-formats-5-and-8). Before that, it failed as it should, with "the file answers/progress has format 1, but this release reads format 2".

A tester ran the upgrades from formats 5 and 7 to format 8 on real processes at `c041d34e`, also with a retired site. Every edge, look-up, alert, note, list, erasure and token was as before, the old backups restored, and mixed versions refused each other.

## The class path

The command and the node shared one class path, so every node carried Kafka's client, and would have carried Parquet and Avro. A list of libraries to leave out would miss the next one.
Two folders of jars would need different rules for a checkout, an archive and the tests. Instead Maven writes down what the module `node` depends on, and `NodeClassPath` keeps only those
entries of whatever class path it is given. That left 131 of 151 jars, and 126 of 157 MB.
