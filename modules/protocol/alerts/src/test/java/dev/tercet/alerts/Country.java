package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * A settled network that was written before the detector, and held back while that was tuned. People live along a line
 * and know their neighbours, colleagues and a few services. Each day brings a twelfth more edges, mostly by day and mostly
 * between friends of friends. Households, teams, classes and group chats form twelve times as often as rings, and in one
 * of four of them nobody has met before. Its {@link #fortnight} is the same with everything slower.
 */
final class Country {
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;
    private static final int SERVICES = 20;
    private static final int COLLEAGUES = 60;

    private final Random random;
    private final int people;
    private final int[][] known;
    /** How many times as long everything takes. */
    private final int slowness;

    private final Traffic traffic;
    private long lastNumber;

    private Country(long seed, int people, int contacts, int slowness) {
        this.slowness = slowness;
        this.traffic = new Traffic((int) (slowness * 2 * DAY / 1_000));
        this.random = new Random(seed);
        this.people = people;
        this.known = new int[people + 1][contacts / 2];
        this.lastNumber = people + SERVICES;
    }

    static Traffic generate(long seed, int people, int contacts) {
        return generate(seed, people, contacts, 1);
    }

    /** Sixteen days, in which the network gains a sixth, and rings of 8 to 20 form over 3 to 14 days. */
    static Traffic fortnight(long seed, int people, int contacts) {
        return generate(seed, people, contacts, 8);
    }

    private static Traffic generate(long seed, int people, int contacts, int slowness) {
        Country country = new Country(seed, people, contacts, slowness);
        country.settle();
        for (long edge = 0; edge < (long) people * contacts / 12; edge++) {
            country.meet();
        }
        for (int round = 0; round < people / 1_000; round++) {
            country.ring();
            for (int each = 0; each < 3; each++) {
                country.household();
                country.team();
                country.schoolClass();
                country.groupChat();
            }
        }
        return country.traffic;
    }

    private void settle() {
        for (int person = 1; person <= people; person++) {
            for (int i = 0; i < known[person].length; i++) {
                double kind = random.nextDouble();
                known[person][i] = kind < 0.4 ? neighbour(person) : kind < 0.55 ? colleague(person) : anybody();
                traffic.backfill(person, known[person][i]);
            }
            traffic.backfill(person, service());
        }
    }

    private void meet() {
        int caller = anybody();
        double kind = random.nextDouble();
        long callee = kind < 0.55
                ? friendOf(friendOf(caller))
                : kind < 0.7 ? neighbour(caller) : kind < 0.97 ? anybody() : service();
        traffic.call(caller, callee, daytime(slowness * 2 * DAY));
    }

    /** New telephones for a family, or people who move in together. */
    private void household() {
        int first = anybody();
        boolean isNew = random.nextInt(2) == 0;
        int size = new int[] {3, 3, 3, 3, 4, 4, 4, 5, 5, 6}[random.nextInt(10)];
        form(
                isNew ? "new household" : "household",
                draw(size, () -> isNew ? ++lastNumber : friendOf(first)),
                0.95,
                between(MINUTE, 4 * HOUR));
    }

    private void team() {
        int manager = anybody();
        boolean isNew = random.nextInt(5) == 0;
        form(
                isNew ? "team of strangers" : "team",
                draw(4 + random.nextInt(9), () -> isNew || random.nextInt(4) == 0 ? anybody() : colleague(manager)),
                random.nextDouble(0.45, 0.9),
                between(20 * MINUTE, 12 * HOUR));
    }

    private void schoolClass() {
        int school = anybody();
        boolean isNew = random.nextInt(5) == 0;
        form(
                isNew ? "class of strangers" : "class",
                draw(
                        16 + random.nextInt(15),
                        () -> isNew ? anybody() : random.nextInt(8) == 0 ? ++lastNumber : neighbour(school)),
                random.nextDouble(0.15, 0.55),
                between(HOUR, 16 * HOUR));
    }

    private void groupChat() {
        int host = anybody();
        boolean isNew = random.nextInt(10) == 0;
        List<Long> members = draw(
                4 + random.nextInt(12),
                () -> isNew ? anybody() : random.nextInt(5) == 0 ? friendOf(friendOf(host)) : friendOf(host));
        members.add((long) host);
        form(isNew ? "chat of strangers" : "chat", members, random.nextDouble(0.3, 0.85), between(MINUTE, 2 * HOUR));
    }

    /** Most pairs who get in touch do so soon, and some much later. */
    private void form(String kind, List<Long> members, double density, double meanDelay) {
        double start = daytime(slowness * 2 * DAY);
        connect(members, density, () -> start + slowness * meanDelay * random.nextExponential());
        traffic.innocents.add(new Traffic.Planted(members, List.of(kind)));
    }

    private void ring() {
        int speed = slowness > 1 ? 2 : random.nextInt(3);
        long span = slowness > 1
                ? random.nextInt(3, 15) * DAY
                : List.of(MINUTE, HOUR, DAY).get(speed);
        double fresh = random.nextInt(3) / 2.0;
        List<Long> members = draw(
                speed == 0 ? 5 + random.nextInt(2) : 8 + (int) (13 * Math.pow(random.nextDouble(), 2)),
                () -> random.nextDouble() < fresh ? ++lastNumber : anybody());
        double start = Traffic.START + DAY + random.nextDouble((2 * slowness - 1) * DAY - span + 1) - 10 * MINUTE;
        connect(members, random.nextDouble(speed == 0 ? 0.9 : 0.8, 1), () -> start + random.nextDouble(span));
        long topUp = service();
        int victims = random.nextInt(4) == 0 ? 150 : 0;
        for (long member : members) {
            traffic.call(member, topUp, start - random.nextDouble(HOUR));
            for (int call = 0; call < victims; call++) {
                traffic.call(member, anybody(), start + random.nextDouble(-HOUR, span));
            }
        }
        traffic.rings.add(new Traffic.Planted(
                members,
                List.of(
                        slowness > 1
                                ? (span > 7 * DAY ? "in 8 to 14 days" : "in 3 to 7 days")
                                : List.of("in a minute", "in an hour", "in a day")
                                        .get(speed))));
    }

    private void connect(List<Long> members, double density, DoubleSupplier when) {
        traffic.connect(members, () -> random.nextDouble() < density, when);
    }

    private List<Long> draw(int size, LongSupplier member) {
        return new ArrayList<>(
                LongStream.generate(member).distinct().limit(size).boxed().toList());
    }

    private double daytime(long within) {
        while (true) {
            double time = random.nextDouble(within);
            if (random.nextDouble() < 0.55 - 0.45 * Math.cos(2 * Math.PI * time / DAY)) {
                return Traffic.START + time;
            }
        }
    }

    private double between(long least, long most) {
        return least * Math.pow((double) most / least, random.nextDouble());
    }

    private int anybody() {
        return 1 + random.nextInt(people);
    }

    private int neighbour(int person) {
        return 1 + Math.floorMod(person + (int) (120 * random.nextGaussian()), people);
    }

    private int colleague(int person) {
        int firms = people / COLLEAGUES;
        return 1 + (person - 1) % firms + firms * random.nextInt(COLLEAGUES);
    }

    private int friendOf(int person) {
        return known[person][random.nextInt(known[person].length)];
    }

    private long service() {
        return people + 1 + (long) (SERVICES * Math.pow(random.nextDouble(), 3));
    }
}
