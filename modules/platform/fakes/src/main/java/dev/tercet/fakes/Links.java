package dev.tercet.fakes;

import dev.tercet.model.Topology;
import java.util.Arrays;

/** The wires: delay, jitter, bandwidth and cuts. Calls, streams, ledgers and the registry all travel over them. */
final class Links {
    /** Calls and bulk data have connections of their own, so neither queues behind the other. */
    enum Traffic {
        CALL,
        BULK
    }

    private static final long SITE_DELAY_MICROS = 150;
    private static final long MAX_QUEUE_MICROS = 10_000_000;
    private static final long MAX_RESEND_MICROS = 3_000_000;
    private static final int HEADER_BYTES = 60;

    private static final class Direction {
        long delayMicros;
        double configuredMbitS;
        double mbitS;
        boolean cut;
        final long[] busyUntilMicros = new long[Traffic.values().length];
    }

    /** How many messages in a hundred are lost or held up, on every link and within every site. */
    int flakyPercent;

    private final Loop loop;
    private final Direction[][] directions;

    Links(Loop loop, Topology topology) {
        this.loop = loop;
        int sites = topology.sites().size();
        directions = new Direction[sites][sites];
        for (int from = 0; from < sites; from++) {
            for (int to = 0; to < sites; to++) {
                Direction direction = new Direction();
                direction.delayMicros = SITE_DELAY_MICROS + (long) (500 * topology.roundTripMs(from, to));
                direction.configuredMbitS =
                        from == to ? 25_000 : topology.link(from, to).mbitS();
                direction.mbitS = direction.configuredMbitS;
                directions[from][to] = direction;
            }
        }
    }

    boolean isOpen(Machine from, Machine to) {
        return from == to
                || !(from.isolated || to.isolated || directions[from.site()][to.site()].cut || from.lost.contains(to));
    }

    boolean isOpenBothWays(Machine a, Machine b) {
        return isOpen(a, b) && isOpen(b, a);
    }

    boolean flakes() {
        return flakyPercent > 0 && loop.random.nextInt(100) < flakyPercent;
    }

    long delayMicros(Machine from, Machine to) {
        long delay = directions[from.site()][to.site()].delayMicros;
        return delay + loop.skewedMicros(100 + delay / 25);
    }

    /**
     * Messages overtake one another. One that meets a cut is lost, unless the cut is so brief that a resend gets by.
     */
    void send(Machine from, Machine to, Traffic traffic, int bytes, Runnable arrive, Runnable lost) {
        Direction direction = directions[from.site()][to.site()];
        long queuedMicros = Math.max(0, direction.busyUntilMicros[traffic.ordinal()] - loop.nowMicros());
        Runnable resend = () -> loop.after(
                loop.random.nextLong(MAX_RESEND_MICROS),
                () -> (isOpen(from, to) && loop.oneIn(2) ? arrive : lost).run());
        if (!isOpen(from, to) || queuedMicros > MAX_QUEUE_MICROS || from != to && flakes()) {
            resend.run();
            return;
        }
        from.bytesSent[to.site()] += bytes + HEADER_BYTES;
        loop.note(bytes);
        long sentMicros = queuedMicros + (long) (8 * (bytes + HEADER_BYTES) / direction.mbitS);
        direction.busyUntilMicros[traffic.ordinal()] = loop.nowMicros() + sentMicros;
        loop.after(sentMicros + delayMicros(from, to), () -> (isOpen(from, to) ? arrive : resend).run());
    }

    void send(Machine from, Machine to, Traffic traffic, int bytes, Runnable arrive) {
        send(from, to, traffic, bytes, arrive, () -> {});
    }

    void cut(int from, int to) {
        directions[from][to].cut = true;
    }

    void cap(int from, int to, double mbitS) {
        directions[from][to].mbitS = mbitS;
    }

    void stallBulk(int site) {
        for (int other = 0; other < directions.length; other++) {
            if (other != site) {
                directions[site][other].busyUntilMicros[Traffic.BULK.ordinal()] = Long.MAX_VALUE;
            }
        }
    }

    void heal(int from, int to) {
        Direction direction = directions[from][to];
        direction.cut = false;
        direction.mbitS = direction.configuredMbitS;
        Arrays.fill(direction.busyUntilMicros, 0);
    }
}
