# Rings amid the network's growth

**Problem.** A tester let 16 fresh numbers all meet within two minutes, while `tercet load` nearly quadrupled the graph. No alert came, and no counter moved.

All traffic here is synthetic, and all figures were measured.

## The cause

[Surprise](alert-ranking.md) asks how likely a group's links are to fall into so short a time, at the pace of the whole network. If three quarters of all edges began in that time, each link adds an eighth of a digit. That is on purpose, since otherwise every circle in a bulk load is a ring.
But it takes any growth as an excuse for any group, even growth that brings nothing like it. The same measure also decides which edges are searched at all.

To reproduce it, five nodes took `tercet load --seed 2 --rate 60k --records 2M`, and a minute later `tercet load --rate 50k --seconds 130`. That took the graph from 1.0 to 4.3 million edges, while seven cliques of fresh numbers formed in random order within 115 s. Each build ran once.

| Scores | Three of 16 | Two of 12 | Of 10 | Of 8 | False alerts meanwhile |
|---|---|---|---|---|--:|
| Before | 9, 10, 11 | Missed | Missed | Missed | 1 |
| After | 93, 93, 99 | 51, 52 | 30 | Missed | 1 |

So the rings of 16 were not lost in our run, but scored only about 10, and all smaller ones were.

## Options

| Option | Outcome |
|---|---|
| Cap the growth's share | Not built. That load has thousands of circles of nine with all their links, and each would pass |
| Bound the share of tight edges by the network's triangles for each edge | Not built. A few cliques among many loose edges would all pass |
| Look at how tight the pace's sample is | Not built. It has a few hundred rows, so one ring member in it would stand for thousands |
| **Count look-alikes among those who surge** | Chosen. A scan has the counts of the top 10,000 already |

A number's look-alikes have at least half of its triangles and half of its clustering. Growth that is faster than 5% a minute counts in full for a group whose middle member has 1,000 of them, and in proportion for fewer. The 100 rarest numbers are read besides the usual suspects.
Look-alikes were [dropped once](dated-alerts.md#judging-a-group), because they made an alert depend on what one scan saw. They now only take an excuse away, and only during such growth, so no other scan changes.

## Rings and false alerts

`Trial boom PEOPLE SECONDS FIRST_SEED LAST_SEED 0/0/1e9` quadruples a network by households and circles, and plants rings of 8, 10, 12 and 16. Half are fresh numbers, and half are among the newcomers. `town` and `city` begin with an empty network here, so they grow fast all the time.

| `Trial` | Rings found: before | First form | Now | False alerts: before | First form | Now |
|---|--:|--:|--:|--:|--:|--:|
| `boom 3000 120 1 3`, of 24 | 12 | 18 | 18 | 39 | 45 | 44 |
| `boom 60000 120 1 3`, of 24 | 6 | 12 | 12 | 49 | 53 | 48 |
| `boom 20000 600 1 2`, of 16 | 7 | 10 | 10 | 24 | 46 | 27 |
| `town 20000 0 1 2`, of 288 | 252 | 253 | 252 | 32 | 41 | 32 |
| `city 20000 0 1 2`, of 272 | 236 | 241 | 239 | 49 | 59 | 52 |

The same seeds chose the constants, so none of this is held-back traffic.

**A wrong guess.** The first form let any number be rare. As a growth begins, a handful of triangles is rare by chance, and busy numbers are rare for being busy: `town` read 2.5 times as many contacts. A number now needs ten triangles, and a clustering of an eighth. These scans read 2 to 12% more contacts than before.

## Rings among the newcomers

Five rules were tried against [the first of the misses below](bugs/small-rings-amid-growth.md), and none was kept ([the patch](../experiments/tight-groups-amid-growth.patch)). Two narrow who is a look-alike. Three judge a group by its *tightness*, which is the number of triangles on its mean link, since a member's circles do not blur that.
These are `Trial boom 10000 120 11 13`, on seeds that did not choose the constants. Every rule found all 12 rings of fresh numbers, and the three of 16 among newcomers.

| Rule | Among newcomers, of 3: rings of 8 | Of 10 | Of 12 | False alerts |
|---|--:|--:|--:|--:|
| As shipped | 0 | 0 | 0 | 23 |
| A look-alike needs 71% of the triangles, and not half | 0 | 0 | 3 | 32 |
| It needs 84% | 0 | 2 | 3 | 40 |
| From a tightness of 4, growth excuses a group in full only if 100 surgers have three quarters of that | 0 | 0 | 3 | 31 |
| The same from a tightness of 8, which is a whole ring of ten | 0 | 0 | 3 | 23 |
| From a tightness of 8, growth excuses nothing | 0 | 0 | 3 | 24 |

The fifth row looked like a free gain. But 8 lies just above the generator's circles of nine, and a surger's loose contacts lower its own tightness. So we gave the newcomers whole circles of 9 to 11, and eight loose contacts each. On one seed that rule then raised 57 false alerts where the shipped one raised 5, and found no more rings.

No such rule can find the ring of 8. One circle in seven has nine members and all its links, so it holds that very ring, with the same times.

With whole circles of 9 to 15, the shipped rule itself raised 197 false alerts on one seed, most of them for circles of 14 and 15. It also missed the ring of 16 among newcomers.

## Close look-alikes

Those five rules asked only how to take an excuse away. The false alerts had another cause. With three quarters of all edges new, each link still adds an eighth of a digit, so the 105 links of a circle of 15 make 13 digits, however many such circles there are. But growth brings a group's links together, and not one by one.

A number's *close* look-alikes have 84% of its triangles. They go by triangles, which loose contacts do not lower, as they did the tightness in the fifth rule. Two rules now use them.

- If a group's middle member has over 1,000, the growth's share is multiplied by their thousands, and at most doubled.
- From a tightness of 8, only close look-alikes excuse a group.

Seeds 11 to 13 chose the first form. The table's seeds were then used to choose between three forms, so they are not quite held back, but the last row was run only at the end.

| `Trial` | Rings found: before | Now | False alerts: before | Now |
|---|--:|--:|--:|--:|
| `boom 3000 120 21 23`, of 24 | 16 | 18 | 41 | 10 |
| `boom 10000 120 21 23`, of 24 | 15 | 16 | 29 | 6 |
| `boom 20000 600 21 21`, of 8 | 5 | 6 | 15 | 7 |
| `whole-boom 10000 120 21 22`, whose circles of 9 to 15 have all links, of 16 | 10 | 10 | 398 | 39 |
| `town 20000 0 21 21`, of 138 | 120 | 120 | 9 | 9 |
| `city 20000 0 21 21`, of 138 | 122 | 122 | 20 | 20 |
| `boom 40000 120 21 21`, of 8 | 4 | 4 | 14 | 1 |

All the rings gained are of twelve among newcomers: 5 of 8 are found, where 1 was. None of 8 or 10 is. The last row read half as many contacts as before.

| Form that was not kept | Outcome |
|---|---|
| Only the second rule | On seeds 11 to 13 it found the three rings of 12, with the same 23 false alerts. The whole circles raised 403 either way |
| The first rule with ordinary look-alikes | The fewest false alerts, 4 and 16. But it hid the rings of 12 again, and those of 16 among whole circles |
| Close look-alikes for every group, without the tightness | It is the simplest, and found one more ring in 10,000 people. But it raised 17 false alerts where the tightness left 7, in the growth of ten minutes |
| Taking a root of the share, without a limit, and also where look-alikes are a tenth of a small network | 1 false alert in place of 10 among 3,000 people. By arithmetic it would hide thirty rings that form at once in an empty network, and a quick ring amid a growth of 6% a minute |

## What is still missed

- A ring that is no tighter than the growth's own groups. With 60,000 people that was every ring of 8, and rings of 10 and 12 whose members had circles too.
- A ring whose members close too few triangles to be among the top 10,000. When the whole boom came as one file, that also hid the fresh rings of 10.
- A ring that takes over 20 minutes gets no help. Nor do 1,000 numbers in rings at once, since they are each other's look-alikes. They now count as up to twice the growth that they are, so by arithmetic 500 rings of 8 in one minute are missed once they make over a quarter of the network, where that was a half.

**Test.** `DetectorTest.aNetworkThatQuadruplesInTwoMinutesHidesNoRingOfFreshNumbers`, `norARingOfTwelveAmongItsNewcomers` and `growthThatBringsWholeCirclesByTheThousandRaisesFewOfThem`. The first of those misses is [a known bug](bugs/small-rings-amid-growth.md).
