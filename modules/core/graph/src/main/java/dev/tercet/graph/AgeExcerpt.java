package dev.tercet.graph;

/** A copy of a stretch of one shard's entries with their {@link Ages}, as they stand. */
public final class AgeExcerpt {
    public interface Visitor {
        /** @param lastSeen the latest epoch that the edge's last record may have */
        void edge(long key, long larger, long lastSeen);
    }

    private final Excerpt excerpt;
    private final Entries entries = new Entries();
    private final byte[] ages;

    public AgeExcerpt(Shard shard, Excerpt.Place after, int limit) {
        this(shard, Excerpt.ofRows(shard, after, limit));
    }

    private AgeExcerpt(Shard shard, Excerpt excerpt) {
        this.excerpt = excerpt;
        excerpt.forEach(entries::add);
        ages = new byte[entries.size()];
        Probe scratch = new Probe();
        for (int start = 0, end; start < entries.size(); start = end) {
            long key = entries.key(start);
            end = entries.rowStart(start, key + 1);
            new FileRow(shard.stored(), key).readAges(entries.neighbours.values, start, end, scratch, ages);
            shard.adjustAges(key, entries.neighbours.values, start, end, ages);
        }
    }

    /** One in every {@code gap} entries of a row. */
    static AgeExcerpt ofEvery(int gap, Shard shard, long key) {
        LongList chosen = new LongList();
        long[] seen = {0};
        new Rows().forEachNeighbour(shard, key, 0, Grouping.USUAL_HUB_ROW, neighbour -> {
            if (seen[0]++ % gap == 0) {
                chosen.add(neighbour);
            }
        });
        return new AgeExcerpt(shard, Excerpt.among(shard, new Excerpt.Place(key, 0), chosen.toArray()));
    }

    /** The same entries without their ages. */
    public Excerpt entries() {
        return excerpt;
    }

    /**
     * Visits the entries of smaller ends, since only those have ages.
     *
     * @param now no age may be from after this epoch
     */
    public void forEach(Calendar calendar, long now, Visitor visitor) {
        for (int i = 0; i < entries.size(); i++) {
            long key = entries.key(i);
            long neighbour = entries.neighbour(i);
            if (calendar.sharding().number(key) < neighbour) {
                visitor.edge(key, neighbour, calendar.lastSeen(key, neighbour, ages[i] & Ages.MASK, now));
            }
        }
    }
}
