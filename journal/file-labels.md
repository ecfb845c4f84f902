# Every file says whose it is

## The problem

Checksums show that bytes are intact, not that they are ours. [Another site's files](bugs/swapped-disk.md) passed them all, and one `identity` file was the only guard.

| Option | Why not |
|---|---|
| A better `identity` file | It says nothing about a single file that was copied in, or restored to the wrong part |
| An owner field in each format | There are several formats, and each new one must remember it |
| The owner as the seed of every checksum | A foreign folder would look like total damage and be repaired, when it should be refused and left alone |

## What we chose

`LabelledDisk` starts every file with a line of text, and hides it from the caller:

```
tercet 1 00000000000000c1 a-1 parts/0/log CRC
```

That is the format, the cluster, the node, the file's own path, and a checksum. The line is stored twice, which costs about 100 bytes a file. No change of one byte
makes it unreadable or changes its meaning: `LabelledDiskTest` tries them all.

| Found | The node |
|---|---|
| Any file of another node, cluster or format | Refuses to start, and changes nothing. If it is running, it halts |
| Data, but no label anywhere | Refuses to start. Folders from before labels are not converted |
| One of its own files under another path, or a file with both copies of the label destroyed | Moves it to `set-aside/`, and repairs the loss from other replicas |

The last row was the hard choice. A file without a label among labelled ones is probably ours, and might be the last copy. But trusting it risks a wrong answer after two
faults, while setting it aside destroys nothing. The repair of a first-seen log can still take records from such a file, since their checksums are salted and so show whose they are.

The check at the start opens every file, so it takes longer as files accumulate. We have not measured it on a large folder with a cold cache.
A label cannot tell an *old* copy of the right file from the current one. No part of the system trusts its disk to be current, so it need not.
