package dev.tercet.alerts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Traffic that was written after the detector had been tuned, to test it. Unlike {@link Town} it grows call by call:
 * people meet friends of friends, the pace rises and falls, families and teams arrive, and sites send in lumps.
 */
final class City {
    private static final int HOUSEHOLD = 4;
    private static final int WORKPLACE = 30;
    private static final int TELEMARKETERS = 10;

    private enum Build {
        BURST,
        RECRUITED,
        MERGED,
        DRIP
    }

    private final Random random;
    private final int people;
    private final Traffic traffic;
    private final Map<Long, List<Long>> friends = new HashMap<>();
    private final List<Long> servicesCalled = new ArrayList<>();
    private long lastNumber;

    private City(long seed, int people, int seconds) {
        this.random = new Random(seed);
        this.people = people;
        this.traffic = new Traffic(seconds);
        this.lastNumber = people + TELEMARKETERS;
    }

    static Traffic generate(long seed, int people, int ageS, int seconds) {
        City city = new City(seed, people, seconds);
        // Whatever its age, the city has made about 16 calls a person by the end.
        double callsPerS = 16.0 * people / (ageS + seconds);
        for (int second = -ageS; second < seconds; second++) {
            city.live(Traffic.START + second * 1000L, callsPerS * (1 + 0.6 * Math.sin(second / 70.0)));
            if (second > 20 && second < seconds - 240 && second % 4 == 0) {
                city.plant(Traffic.START + second * 1000L);
            }
        }
        return city.traffic;
    }

    private void live(long second, double calls) {
        for (int call = 0; call < calls; call++) {
            long now = second + random.nextInt(1000);
            long caller = person();
            double kind = random.nextDouble();
            if (kind < 0.15) {
                befriend(caller, mateOf(caller, HOUSEHOLD), now);
            } else if (kind < 0.40) {
                befriend(caller, mateOf(caller, WORKPLACE), now);
            } else if (kind < 0.72) {
                befriend(caller, friendOf(friendOf(caller)), now);
            } else if (kind < 0.80) {
                befriend(caller, person(), now);
            } else if (kind < 0.95) {
                send(caller, service(), now);
            } else {
                send(people + 1 + random.nextInt(TELEMARKETERS), caller, now);
            }
            if (random.nextInt(2_000) == 0) {
                arrive(2 + (int) Math.abs(1.8 * random.nextGaussian()), 1, 60_000, now);
            } else if (random.nextInt(20_000) == 0) {
                arrive(5 + random.nextInt(8), 0.7, 600_000, now);
            }
        }
    }

    /** A family or a new team, whose members get in touch with each other after some time. */
    private void arrive(int size, double density, double meanDelayMillis, long now) {
        long first = lastNumber + 1;
        lastNumber += size;
        for (long one = first; one <= lastNumber; one++) {
            for (long other = first; other < one; other++) {
                if (random.nextDouble() < density) {
                    send(one, other, now + random.nextExponential() * meanDelayMillis);
                }
            }
        }
    }

    private void plant(long start) {
        int size = 3 + random.nextInt(14);
        double established = random.nextInt(3) / 2.0;
        Set<Long> chosen = new LinkedHashSet<>();
        while (chosen.size() < size) {
            chosen.add(random.nextDouble() < established ? person() : ++lastNumber);
        }
        List<Long> members = List.copyOf(chosen);
        Build build = Build.values()[random.nextInt(Build.values().length)];
        boolean isComplete = size < 5 || random.nextInt(5) < 3;
        double pace = random.nextDouble(0.2, 1);
        for (int later = 1; later < size; later++) {
            for (int earlier = 0; earlier < later; earlier++) {
                if (isComplete || random.nextInt(5) > 0) {
                    send(members.get(later), members.get(earlier), start + pace * delay(build, earlier, later, size));
                }
            }
        }
        boolean callsWidely = random.nextInt(6) == 0;
        for (int call = 0; callsWidely && call < 1_000 * size; call++) {
            send(members.get(call % size), 1 + random.nextInt(people), start + random.nextInt(-300_000, 100_000));
        }
        traffic.rings.add(new Traffic.Planted(
                members,
                List.of(
                        build.name(),
                        established == 0 ? "newcomers" : established == 1 ? "established" : "mixed",
                        isComplete ? "complete" : "incomplete",
                        callsWidely ? "1,000 one-off contacts" : "ordinary contacts")));
    }

    private double delay(Build build, int earlier, int later, int size) {
        return switch (build) {
            case BURST -> random.nextInt(15_000);
            case RECRUITED -> later * 12_000.0 + random.nextInt(4_000);
            case MERGED -> (later < size / 2 ? 0 : earlier >= size / 2 ? 90_000 : 200_000) + random.nextInt(10_000);
            case DRIP -> random.nextInt(120_000);
        };
    }

    /** Some people are far more sociable than others. */
    private long person() {
        long anybody = 1 + random.nextInt(people);
        return random.nextInt(4) == 0 ? Math.max(1, anybody / 23 * 23) : anybody;
    }

    private long mateOf(long person, int groupSize) {
        return Math.clamp(person / groupSize * groupSize + random.nextInt(groupSize), 1, people);
    }

    private long friendOf(long person) {
        List<Long> known = friends.getOrDefault(person, List.of(person));
        return known.get(random.nextInt(known.size()));
    }

    /** Those that are called most are the most likely to be called again. */
    private long service() {
        boolean isNew = servicesCalled.isEmpty() || random.nextInt(100) == 0;
        servicesCalled.add(isNew ? ++lastNumber : servicesCalled.get(random.nextInt(servicesCalled.size())));
        return servicesCalled.getLast();
    }

    private void befriend(long one, long other, long now) {
        friends.computeIfAbsent(one, _ -> new ArrayList<>()).add(other);
        friends.computeIfAbsent(other, _ -> new ArrayList<>()).add(one);
        send(one, other, now);
    }

    /** The caller's site sends a batch every 0.3 to 1.5 s. */
    private void send(long caller, long callee, double now) {
        long batchMillis = 300 * (1 + caller / WORKPLACE % 5);
        traffic.call(caller, callee, Math.ceil(now / batchMillis) * batchMillis);
    }
}
