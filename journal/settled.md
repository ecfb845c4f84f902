# A settled graph of any size, checked while edges depart

## The problem

Every run beyond memory had used `aged`: a circle in which everybody knew the 100 neighbours on either side. It had no hubs, no outside numbers and no ages, and retention was never on. Its files took 32.5 bytes an edge,
where an irregular graph takes about 49. Under retention most changes are new ages, and `aged` had none. So the store was being tuned to a graph that no customer has.

The replacement had to be written straight to disk at 100 billion edges, by each node alone, and still be recounted exactly. A recount that holds the graph, or even the run's changes, does not fit: twenty minutes at 2M records/s change 240 million edges.
