package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * A network that quadruples within a short time, by newcomers who bring whole households and circles. A circle of nine
 * has all its links, so it is as tight as a ring. Rings of 8 to 16 form meanwhile, half of them of fresh numbers.
 */
final class Boom {
    private static final int[] RING_SIZES = {8, 10, 12, 16};
    private static final long FIRST_FRESH = 100_000_000;
    private static final int LINKS = 8;

    private final Random random;
    private final Traffic traffic;
    private final int seconds;

    private Boom(long seed, int seconds) {
        this.random = new Random(seed);
        this.traffic = new Traffic(seconds);
        this.seconds = seconds;
    }

    static Traffic generate(long seed, int people, int seconds) {
        return generate(seed, people, seconds, LINKS);
    }

    /** @param linksInCircle of each member; from 14 on, every circle has all its links */
    static Traffic generate(long seed, int people, int seconds, int linksInCircle) {
        Boom boom = new Boom(seed, seconds);
        List<Long> newcomers =
                new ArrayList<>(LongStream.rangeClosed(1, people).boxed().toList());
        boom.addGroups(newcomers, "household", 2, 5, LINKS);
        boom.addGroups(newcomers, "circle", 9, 15, linksInCircle);
        boom.addGroups(newcomers, "colleagues", 9, 21, LINKS);
        for (int old = boom.traffic.calls.size() / 3; old > 0; old--) {
            boom.traffic.backfill(people + 1L + boom.random.nextInt(people), people + 1L + boom.random.nextInt(people));
        }
        for (int ring = 0; ring < 2 * RING_SIZES.length; ring++) {
            boolean isFresh = ring < RING_SIZES.length;
            int size = RING_SIZES[ring % RING_SIZES.length];
            long first = FIRST_FRESH + 100L * ring;
            List<Long> members = (isFresh
                            ? LongStream.range(first, first + size)
                            : boom.random.longs(1, people + 1L).distinct().limit(size))
                    .sorted()
                    .boxed()
                    .toList();
            boom.traffic.connect(members, () -> true, boom::anyTime);
            boom.traffic.rings.add(new Traffic.Planted(members, List.of((isFresh ? "fresh " : "mixed ") + size)));
        }
        return boom.traffic;
    }

    /** Each member has about so many links in its group, or all if there are fewer. */
    private void addGroups(List<Long> people, String kind, int least, int most, int links) {
        Collections.shuffle(people, random);
        for (int from = 0, size; from + most <= people.size(); from += size) {
            size = random.nextInt(least, most + 1);
            List<Long> members = List.copyOf(people.subList(from, from + size));
            traffic.connect(members, () -> random.nextInt(members.size() - 1) < links, this::anyTime);
            traffic.innocents.add(new Traffic.Planted(members, List.of(kind)));
        }
    }

    private double anyTime() {
        return Traffic.START + random.nextDouble(1_000.0 * seconds);
    }
}
