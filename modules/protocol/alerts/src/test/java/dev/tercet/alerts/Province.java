package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * The settled network that the detector was tuned on. Its old edges lie in circles, or join strangers. Over two days it
 * gains a sixth more at an even pace, while innocent groups form among old circles or among strangers.
 */
final class Province {
    private static final long MINUTE = 60_000;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;

    private final SplittableRandom random;
    private final int people;
    private final List<List<Long>> circles = new ArrayList<>();
    private final Traffic traffic = new Traffic((int) (2 * DAY / 1_000));
    private long lastNumber;

    private Province(long seed, int people) {
        this.random = new SplittableRandom(seed);
        this.people = people;
        this.lastNumber = people;
    }

    static Traffic generate(long seed, int people, int contacts) {
        Province province = new Province(seed, people);
        province.live((long) people * contacts / 2);
        for (int round = 0; round < people / 1_000; round++) {
            province.ring(round);
            for (int each = 0; each < 3; each++) {
                province.innocent("household", 3, 5, 1, 1, 2 * MINUTE, DAY);
                province.innocent("team", 5, 12, 0.5, 0.8, HOUR, 3 * DAY);
                province.innocent("class", 20, 30, 0.2, 0.5, 2 * HOUR, 3 * DAY);
                province.innocent("chat", 5, 15, 0.3, 0.8, 5 * MINUTE, 6 * HOUR);
            }
        }
        return province.traffic;
    }

    private void live(long edges) {
        while (traffic.calls.size() < 0.6 * edges) {
            List<Long> circle = strangers(random.nextInt(10, 60));
            circles.add(circle);
            for (double links = circle.size() * circle.size() * random.nextDouble(0.05, 0.3); links > 0; links--) {
                traffic.backfill(anyOf(circle), anyOf(circle));
            }
        }
        while (traffic.calls.size() < edges) {
            traffic.backfill(anybody(), anybody());
        }
        for (long edge = 0; edge < edges / 12; edge++) {
            List<Long> circle = anyOf(circles);
            traffic.call(anyOf(circle), anyOf(circle), Traffic.START + random.nextDouble(2.0 * DAY));
            traffic.call(anybody(), anybody(), Traffic.START + random.nextDouble(2.0 * DAY));
        }
    }

    private void innocent(
            String kind, int fewest, int most, double loosest, double tightest, long quickest, long slowest) {
        int size = random.nextInt(fewest, most + 1);
        boolean haveMet = random.nextInt(4) > 0;
        List<Long> circle = anyOf(circles);
        List<Long> members = strangers(size).stream()
                .map(stranger -> haveMet && random.nextInt(6) > 0 ? anyOf(circle) : stranger)
                .distinct()
                .toList();
        double span = quickest * Math.pow((double) slowest / quickest, random.nextDouble());
        form(
                members,
                loosest + (tightest - loosest) * random.nextDouble(),
                Traffic.START + random.nextDouble(2.0 * DAY),
                span);
        traffic.innocents.add(new Traffic.Planted(members, List.of(haveMet ? kind : kind + " of strangers")));
    }

    private void ring(int round) {
        double span = List.of(MINUTE, HOUR, DAY).get(round % 3);
        List<Long> members = strangers(round % 3 == 0 ? random.nextInt(5, 7) : anyOf(List.of(8, 8, 12, 20))).stream()
                .map(stranger -> round % 2 == 0 ? stranger : (Long) (++lastNumber))
                .toList();
        form(members, 0.9, Traffic.START + DAY + random.nextDouble(DAY - span + 1) - HOUR, span);
        traffic.rings.add(new Traffic.Planted(
                members,
                List.of(List.of("in a minute", "in an hour", "in a day").get(round % 3))));
    }

    private void form(List<Long> members, double density, double start, double span) {
        traffic.connect(members, () -> random.nextDouble() < density, () -> start + random.nextDouble(span));
    }

    private List<Long> strangers(int size) {
        return LongStream.generate(this::anybody).distinct().limit(size).boxed().toList();
    }

    private long anybody() {
        return random.nextLong(1, people + 1L);
    }

    private <T> T anyOf(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }
}
