# A node died under overload, and its lane's next leader took everything

**Found by** [a recorded history](../evidence.md): a cold local cluster of ten nodes and `checker record --rate 3000000 --seconds 70` on one
machine of 8 cores, with `oslo-2` killed at 36 s for 18 s. T fell 103 s behind, answers stopped for 28 s, and a look-up got a 429.
**Its causes are fixed. A machine with no CPU to spare can still put T over 15 s behind.**

## Causes

We ran it again, with admitted records listed by site and second, each thread's CPU time, and a second client that only asked for the count.

1. **A lane's new leader started with a failover allowance, which had no limit.** After the kill Oslo admitted 28M records and the other four
   sites together under 1M. Now the allowance keeps only a rate that T has passed, and an overloaded node grants none.
2. **A cold lane was trusted with too much.** It let 4.4M records in within 6 s, and T was 21 s old before any fault.
3. **The silence was the recorder's.** While it recorded nothing for 29 s, the second client got every answer, within 2 s. It made
   batches on its analysts' threads (it no longer does). We had guessed that counting starved the answers, and
   planned thread priorities; the evidence did not call for them.
4. **Look-ups drew on the batches' memory.** They now have room of their own, and say 503 beyond it.
5. **Every refused batch was parsed and encoded first**, over ten times the records that were saved. A node that has lately refused
   now asks the lane before it parses. This was not measured alone.
6. **On narrow links a queue made its own congestion.** With 2.5 s of data queued, readers took the link for dead and logs changed
   partner, and each sent its backlog again by a link no wider. On the fake network, with every link at 0.5 Mbit/s, T's worst age
   over 16 runs was 22.8 s with the old rule and 31.3 s with the new. With a shorter in-flight window it was 10.2 s, over 24.

[The rule that came of this](../admission.md) is simpler than the one before.

## Every run

Longest staleness in seconds, on two virtual machines of 8 cores, each with a cold cluster and its recorder. Each row includes those above it.
Runs in *italics* used the mended recorder. From the row with 3 s on, one machine grew slower, to less than half the other's speed; † marks its runs.

| | Overload and a kill | Every link at 0.5 Mbit/s, 100k/s | Idle, one site's links at 2 Mbit/s, then 1.5M/s | Idle, all links at 2 Mbit/s, then 600k/s | Cold, 100k/s (refusals) | Cold, TLS, 50k/s (refusals) |
|---|---|---|---|---|---|---|
| Before | **39.7, 56.1** | **15.02** | **17.8** | **15.2** | **15.9** (1,772) | 8.6 (1,679) |
| One speed, a horizon of 4 s | 13.8 | **31.7** | | | | |
| Refuse before parsing | **21.5** | **16.7** | 14.4 | | 13.1 (999) | |
| A lane that waited long is not "idle"; lend less | **17.5** | **32.7** | 13.4 | | | 9.1 (235) |
| The shorter window; a jump of T is no election | 14.7, 11.1 | **22.0** | 11.5 | 11.1 | 9.6 (891) | |
| A horizon of 3 s | 10.4†, *12.0*, ***16.9***, *12.9* | 14.4† | | | 12.1† (2,043) | |
| 3.5 s; the next leader knows of the overload | ***20.1***, *12.1*, ***18.2***† | ***17.2***† | | | | |
| Only a rate that T passed; a joining node earns no allowance | *14.4* | | *9.3* | | | |
| Lend less on few threads | *13.1*, *11.1*, *9.8* | *12.5*†, ***17.7*** | *6.4* | *12.1*†, *8.0* | *13.7*† (10,591), *5.2* (90) | *5.3* (253) |

- The 21.5 and 17.5 were the old recorder's delays: the second client saw at most 11.6 and 8.5 s. That recorder also broke `ANSWERS_GO_ON` in
  three runs before, and in three after. With the mended one the longest gap in answers, in any run, was 6.6 s.
- The 31.7, 32.7, 16.9 and 20.1 we put down to mistakes of the new rule, which later rows name: a loan renewed after a long wait, and
  allowances for failovers that were none. Traces showed that for the 32.7 and the 20.1.
- In the 18.2 and the 17.2, compiling and the protocol took nearly all of the slow machine. T stood still for over 10 s with half a million
  records in hand or fewer, and a takeover took 5.7 s. Refusing cannot cure that.
- Eight runs, four of them before, also broke `WATERMARK_CATCHES_UP`. Our script ended its fault after the recording had ended, or so it seems: we did not look at each.
- The TLS cluster's stall did not recur, before or after. Its longest gaps were 5.5, 6.3 and 3.3 s. So it is not diagnosed.

The fault tests, on 32 cores that other work held at a load average of 100 to 220. The second runs had the last two rows' changes, and the larger loan below.

| | First run | Second run |
|---|--:|--:|
| `OverloadTest`, the flood | 5.3 s | |
| `OverloadTest`, the flood with a node killed (new) | 7.3 s | 7.4 s |
| `LinkFaultTest.ingestIsRefusedWhenNoPathIsWideEnough` | 7.6 s | **17.7 s: failed** |

## What is left

- **The narrow-links test failed once in two** ([since fixed](large-epoch-looks-like-silence.md)). T stood still for about 14 s, held back by Singapore's slice, with 1 to 2M records
  in hand. Just afterwards the same links carried over 500,000 a second, so the backlog alone does not explain it. The guess is cause 6 on
  links into Singapore that carry no log, which the window cannot see. A reader that leaves a silent path logs it only at debug level, so the logs cannot say.
- **Narrowing in steps.** The script caps ten links one after another. The first steps fill the horizon, and the later ones cut the speed
  under work that is already acknowledged. In the 17.7 s run T passed 15 s once, for 3 s, and was at most 6.4 s old in the next half minute.
- **Cold nodes with under a core each still refuse at modest rates**, though less. On the slow machine the new rule took far less than
  the old: under an outside client at 300,000/s, 29,000 and 52,000 records/s with T at most 9.9 and 5.7 s old, against 85,000 and 88,000 with 11.9 and 12.5 s.
- **2M records/s from cold on 32 cores** was [later shown again](../baseline.md#after-the-work-on-faults) on a quiet machine. Three earlier tries of an outside client shared the machine with other work, at a load
  average near 100, and all refused (2,754, 1,453 and 2,508 batches). In the second, T was only 2.3 s old at the median, so the lanes were probably
  starting too slowly, and after it nodes with over two threads were lent more. In the third, other work held 12 cores and T was 4.8 s old.
  The table's last row predates that loan, which for its nodes changed only from 2 s to 4 s.
