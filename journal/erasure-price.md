# The price of an erasure

An erasure's timetable is fixed when it is saved, since its reply says when it is done, and every answer in between must be recountable. So nothing can slow it down later, and the number of its steps must be right beforehand.
It was one for every 25,000 contacts, which [stopped the cluster](bugs/erasures-had-no-price.md).

## What a departure costs

We profiled the erasure of a hub with 1.2 million contacts and 8.9 million triangles, in a graph of ten million subscribers. At the busiest node, half of all samples were in `Intersector.searchInPlace`, where each of a contact's contacts is searched for in the hub's row.
We had guessed that reading the hub's whole row in each step mattered. It was not among the thirty most frequent methods, which is what allows many small steps.

| Hub | Time for one contact |
|---|--:|
| 12 million contacts who have no others, on one machine | Under 20 µs |
| Half a million, in an ordinary graph, on one machine | About 40 µs |
| 4.7 million, in a graph beyond memory, on two machines a duty | 72 µs |

## The options

| Option | Why it was not chosen |
|---|---|
| Fewer contacts in each step for everybody | Contacts that have 25,000 contacts each cost a hundred times the usual, so no figure is both safe and quick |
| A pace that follows T | The reply could not say when it is done, and the recount would need the published pace. It needs a new format |
| The tickets of costly batches | They live in one node's memory, and an erasure may last an hour. They also cannot stretch a timetable |
| One erasure at a time | An ordinary number would wait an hour for a hub |

## What is built

`ErasurePrice` adds up three things.

- **The entries**, at what the cheapest tenth of all its entries have cost the slowest part, and at least 4 µs an edge. This is what makes it the price on *this* cluster. We first took the median. On a preloaded graph that had seen only a minute of light load, that was 0.4 ms of rounds and cold code, and the hub of 1.2 million was given 47 minutes. So the figure also counts only if it rests on as many entries as the erasure has.
- **The intersections**, from the lengths of 256 contacts' rows. A search counts 1 µs, and reading a number 10 ns if that is less. They are divided among the machines of the smallest site.
- **The triangles**, at 100 ns each. They are known exactly, and so make up for a sample that has missed a dense core.

Rows are sorted, and can be read only from a number on. We first began the samples at random numbers of the graph, but in a graph that is mostly one hub those all lay outside its row. Now the places are extrapolated from the gaps between the row's first contacts.

One erasure gets 100 ms of each half second. At half the cluster's capacity, the price may thus be too low by a factor of 2.5. It may run ten steps ahead of its share, so that a number with some thousand contacts still leaves in one step.
That was at first a second of work, whatever the share. A tester saw that a finished erasure could then keep its booking for 20 s, which is longer than `tercet erase --file` tries its next one.

`ErasureBookings` keeps the erasures that are under way in the registry. Together they get less than two shares, and each new one gets half of what is left. So the second takes twice as long and the third four times, and a fourth is refused unless it is small. An erasure that is made again because of a Kafka replay keeps its steps and needs no booking, since each step finds its edges gone.

## What is left

The searches' cost is assumed and not measured, and the most steps are 7,200. A hub whose price is over twelve minutes therefore takes more than its share, and one that is over an hour makes T late.
A single edge between two hubs still leaves in one step.
