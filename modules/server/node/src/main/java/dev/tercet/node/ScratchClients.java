package dev.tercet.node;

import dev.tercet.model.Numbers;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link WarmUp}'s producers and analysts. The records are varied rather than many, since the compiler leaves
 * out the branches that it has not seen taken, and needs the cores more than the scratch cluster does.
 */
final class ScratchClients {
    private static final Duration BATCH_PAUSE = Duration.ofMillis(40);
    private static final Duration QUESTION_PAUSE = Duration.ofMillis(20);
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final int SMALL_BATCH = 300;
    private static final int LARGE_BATCH = 20_000;
    private static final int LARGE_ONE_IN = 8;
    private static final long SUBSCRIBERS = 1_000_000_000;
    private static final int CIRCLE = 32;
    private static final int HUBS = 64;

    private final List<URI> sites;
    private final String token;
    private final AtomicLong acknowledged = new AtomicLong();

    ScratchClients(List<URI> sites, String token) {
        this.sites = sites;
        this.token = token;
    }

    static String prefix(int site) {
        return Integer.toString(10 + site);
    }

    /** Returns how many records were acknowledged. */
    long runUntil(LongPredicate isOver) {
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            for (int site = 0; site < sites.size(); site++) {
                int at = site;
                clients.execute(() -> produce(at, isOver));
                clients.execute(() -> ask(at, isOver));
            }
        }
        return acknowledged.get();
    }

    private void produce(int site, LongPredicate isOver) {
        SplittableRandom random = new SplittableRandom(site);
        for (long sequence = 0; !isOver.test(acknowledged.get()); sequence++) {
            int records = 1 + random.nextInt(sequence % LARGE_ONE_IN == 0 ? 2 * LARGE_BATCH : 2 * SMALL_BATCH);
            String path = "/v1/edges?producer=p" + random.nextInt(4) + "&sequence=" + sequence;
            if (call(site, path, batch(site, records, random))) {
                acknowledged.addAndGet(records);
            }
            LockSupport.parkNanos(BATCH_PAUSE.toNanos());
        }
    }

    /** Circles of friends, which fill up and then repeat; strangers; and a few hubs. */
    private byte[] batch(int site, int records, SplittableRandom random) {
        ByteBuffer bytes = ByteBuffer.allocate(records * 2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        long circles = 100 + acknowledged.get() / 200;
        while (bytes.hasRemaining()) {
            long circle = random.nextLong(circles) * CIRCLE;
            int anywhere = random.nextInt(sites.size() + 1);
            long caller = number(site, circle + random.nextInt(CIRCLE));
            long callee = switch (random.nextInt(10)) {
                case 0 -> number(anywhere, random.nextInt(1 + random.nextInt(HUBS)));
                case 1 -> number(anywhere, circle + random.nextInt(CIRCLE));
                case 2, 3 -> number(anywhere, random.nextLong(SUBSCRIBERS));
                default -> number(site, circle + random.nextInt(CIRCLE));
            };
            bytes.putLong(caller).putLong(callee);
        }
        return bytes.array();
    }

    /** One site past the last gives numbers outside every prefix. */
    private static long number(int site, long person) {
        return (10 + site) * SUBSCRIBERS + Math.floorMod(Numbers.hash(person, 0), SUBSCRIBERS);
    }

    private void ask(int site, LongPredicate isOver) {
        SplittableRandom random = new SplittableRandom(site);
        while (!isOver.test(acknowledged.get())) {
            long number = number(random.nextInt(sites.size()), random.nextInt(10 * HUBS));
            String path = switch (random.nextInt(8)) {
                case 0 -> "/v1/surges?window_s=" + (1 + random.nextInt(2)) + "&limit=20";
                case 1 -> "/v1/subscribers?numbers=" + number + "," + number(site, 0);
                case 2 -> "/v1/status";
                case 3, 4 -> "/v1/subscribers/" + number;
                default -> "/v1/count";
            };
            call(site, path, null);
            LockSupport.parkNanos(QUESTION_PAUSE.toNanos());
        }
    }

    /** Fails, harmlessly, until the scratch cluster is up. */
    private boolean call(int site, String path, byte @Nullable [] body) {
        try {
            HttpURLConnection http =
                    (HttpURLConnection) sites.get(site).resolve(path).toURL().openConnection(Proxy.NO_PROXY);
            http.setReadTimeout(TIMEOUT_MILLIS);
            http.setRequestProperty("Authorization", "Bearer " + token);
            if (body != null) {
                http.setRequestProperty("Content-Type", "application/octet-stream");
                http.setDoOutput(true);
                http.getOutputStream().write(body);
            }
            try (InputStream reply = http.getInputStream()) {
                return reply.readAllBytes().length > 0;
            }
        } catch (IOException refusedOrSlow) {
            return false;
        }
    }
}
