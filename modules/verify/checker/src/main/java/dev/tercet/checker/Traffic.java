package dev.tercet.checker;

import java.util.SplittableRandom;

/**
 * An endless stream of records for each site, as a pure function of the seed, so that a history need only say which
 * records a batch held. Sites are of uneven weight and work through the same communities at the same time, so most
 * triangles have edges from several sites. Vertices are dense ints here; {@link #numberOf} gives subscriber numbers.
 */
record Traffic(long seed) {
    static final int HUBS = 16;
    static final long LARGEST_NUMBER = 999_999_999_999_999L;

    /**
     * One more stream, which all sites share. Its records are the edges of an ever larger complete bipartite graph on
     * vertices of its own. So each is new, none closes a triangle, and the n-th joins two vertices with about the square
     * root of n contacts, which the cluster must compare.
     */
    static final int COSTLY_STREAM = -1;

    private static final int FIRST_COSTLY_VERTEX = 900_000_000;
    private static final int COMMUNITY_SIZE = 64;
    private static final int RECORDS_PER_COMMUNITY = 120;
    private static final int OPEN_COMMUNITIES = 40;
    private static final int STREAMS = 8;
    private static final long BILLION = 1_000_000_000;
    private static final long[] PREFIXES = {47, 47, 47, 34, 34, 12, 12, 15, 65, 0};

    record Edge(int a, int b) {}

    static int weightOf(int stream) {
        return 1 + stream % 3;
    }

    Edge edge(int stream, long index) {
        if (stream == COSTLY_STREAM) {
            return costly(index);
        }
        long dice = hash(stream, index, 0);
        if (dice % 100 >= 30) {
            return original(stream, index);
        }
        int other = (int) (hash(stream, index, 1) % STREAMS);
        long back = hash(stream, index, 2) % (dice % 100 < 20 ? 100 : 1_000_000);
        Edge repeated = original(other, Math.max(0, index / weightOf(stream) - back) * weightOf(other));
        return dice / 100 % 2 == 0 ? repeated : new Edge(repeated.b(), repeated.a());
    }

    /** Grows a square by a row and then a column. The sides' vertices alternate, so their order gives no shortcut. */
    private static Edge costly(long index) {
        int side = (int) Math.sqrt((double) index);
        int step = (int) (index - (long) side * side);
        int row = step <= side ? side : step - side - 1;
        int column = Math.min(step, side);
        return new Edge(FIRST_COSTLY_VERTEX + 2 * row, FIRST_COSTLY_VERTEX + 2 * column + 1);
    }

    private Edge original(int stream, long index) {
        long x = hash(stream, index, 3);
        long y = hash(stream, index, 4);
        long community = index / weightOf(stream) / RECORDS_PER_COMMUNITY + x / COMMUNITY_SIZE % OPEN_COMMUNITIES;
        int a = member(community, x);
        long dice = hash(stream, index, 5) % 1000;
        if (dice < 1) {
            return new Edge(hub(x), hub(y));
        } else if (dice < 10) {
            return new Edge(a, a);
        } else if (dice < 60) {
            return new Edge(a, hub(y));
        } else if (dice < 90) {
            return new Edge(a, member(y / COMMUNITY_SIZE % (community + 1), y));
        }
        return new Edge(a, member(community, y));
    }

    private static int member(long community, long dice) {
        return Math.toIntExact(HUBS + community * COMMUNITY_SIZE + dice % COMMUNITY_SIZE);
    }

    /** Each is half as busy as the one before. */
    private static int hub(long dice) {
        return Math.min(HUBS - 1, Long.numberOfTrailingZeros(dice));
    }

    /** The last nine digits tell the vertex. The rest put most of a community in one home, and some in none. */
    long numberOf(int vertex) {
        if (vertex < 2) {
            return vertex == 0 ? 1 : LARGEST_NUMBER;
        }
        long own = hash(0, vertex, 6);
        long home = own % 3 == 0 ? own / 3 : hash(0, (vertex - HUBS) / COMMUNITY_SIZE, 7);
        long leading = own % 11 == 0 ? own % 1_000_000 : PREFIXES[(int) (home % PREFIXES.length)];
        return leading * BILLION + vertex;
    }

    /** Returns -1 for a number that this traffic never uses. */
    int vertexOf(long number) {
        int vertex = number == 1 ? 0 : number == LARGEST_NUMBER ? 1 : (int) (number % BILLION);
        return vertex >= 0 && numberOf(vertex) == number ? vertex : -1;
    }

    private long hash(int stream, long index, int purpose) {
        return new SplittableRandom(seed * 0x1_0000_0000_0001L + (index << 8 | stream << 3 | purpose)).nextLong() >>> 1;
    }
}
