package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.LongStream;

/**
 * The traffic that the detector was tuned on. Households and circles are laid out first, and each of their edges gets
 * a random time in the network's life. Some households move in all at once, and some circles hold a party.
 */
final class Town {
    private static final int RING_EVERY_S = 5;
    private static final int LONGEST_RING_S = 400;

    private final SplittableRandom random;
    private final int people;
    private final double birth;
    private final Traffic traffic;
    private long lastNewcomer;

    /** @param ageS how long the network has been growing when the scans start */
    private Town(long seed, int people, int ageS, int seconds) {
        this.random = new SplittableRandom(seed);
        this.people = people;
        this.birth = Traffic.START - ageS * 1000.0;
        this.traffic = new Traffic(seconds);
        this.lastNewcomer = 2L * people;
    }

    static Traffic generate(long seed, int people, int ageS, int seconds) {
        Town town = new Town(seed, people, ageS, seconds);
        town.households();
        town.circles();
        town.strangersAndHubs();
        for (int second = 10; second < seconds - 60; second += RING_EVERY_S) {
            town.ring(Traffic.START + second * 1000.0);
        }
        return town.traffic;
    }

    private void households() {
        for (long first = 1; first < people - 6; ) {
            int size = new int[] {1, 2, 2, 2, 3, 3, 4, 4, 4, 5, 6}[random.nextInt(11)];
            double movedIn = anyTime();
            double spanMillis = random.nextDouble(10_000, 300_000);
            connect(
                    LongStream.range(first, first + size).boxed().toList(),
                    0.9,
                    random.nextInt(20) == 0 ? () -> movedIn + random.nextDouble(spanMillis) : this::anyTime);
            first += size;
        }
    }

    private void circles() {
        for (int circle = 0; circle < people / 10; circle++) {
            List<Long> members =
                    random.longs(random.nextInt(6, 26), 1, people + 1).boxed().toList();
            double party = anyTime();
            boolean hasParty = random.nextInt(20) == 0;
            connect(
                    members,
                    random.nextDouble(0.3, 0.8),
                    () -> hasParty && random.nextInt(5) == 0 ? party + random.nextDouble(60_000) : anyTime());
        }
    }

    private void strangersAndHubs() {
        for (long person = 1; person <= people; person++) {
            traffic.call(person, anybody(), anyTime());
            for (int call = 0; call < 2; call++) {
                traffic.call(person, hub(), anyTime());
            }
        }
        for (int one = 1; one <= 30; one++) {
            for (int other = 1; other < one; other++) {
                traffic.call(people + one, people + other, anyTime());
            }
        }
    }

    private void ring(double start) {
        int size = random.nextInt(3, 17);
        int kind = random.nextInt(3);
        boolean isComplete = size < 5 || random.nextBoolean();
        int stages = size >= 5 && random.nextInt(3) == 0 ? random.nextInt(2, 5) : 1;
        boolean callsWidely = random.nextInt(8) == 0;
        List<Long> members = new ArrayList<>();
        while (members.size() < size) {
            long member = kind == 0 || (kind == 1 && random.nextBoolean()) ? ++lastNewcomer : anybody();
            if (!members.contains(member)) {
                members.add(member);
            }
        }
        double lastStart = Math.min(start + LONGEST_RING_S * 1000.0, traffic.end - 50_000);
        double[] starts = random.doubles(stages, start, lastStart).toArray();
        starts[0] = start;
        double spanMillis = 1000 * Math.pow(30, random.nextDouble());
        connect(
                members,
                isComplete ? 1 : random.nextDouble(0.7, 0.9),
                () -> starts[random.nextInt(stages)] + random.nextDouble(spanMillis));
        for (long member : members) {
            traffic.call(member, hub(), start + random.nextDouble(spanMillis));
            for (int call = 0; callsWidely && call < 1_000; call++) {
                traffic.call(member, anybody(), random.nextDouble(Math.max(birth, start - 600_000), start));
            }
        }
        List<String> traits = new ArrayList<>(
                List.of(List.of("newcomers", "mixed", "established").get(kind)));
        traits.add(isComplete ? "complete" : "incomplete");
        traits.add(stages > 1 ? "staged" : "at once");
        traits.add(callsWidely ? "1,000 one-off contacts" : "ordinary contacts");
        traffic.rings.add(new Traffic.Planted(members, traits));
    }

    private void connect(List<Long> members, double density, DoubleSupplier when) {
        traffic.connect(members, () -> random.nextDouble() < density, when);
    }

    private long anybody() {
        return random.nextLong(1, people + 1);
    }

    private long hub() {
        return people + 1 + (long) (people / 100.0 * Math.pow(random.nextDouble(), 4));
    }

    private double anyTime() {
        return random.nextDouble(birth, traffic.end);
    }
}
