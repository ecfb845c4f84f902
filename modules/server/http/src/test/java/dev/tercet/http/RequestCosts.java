package dev.tercet.http;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTVerifier;
import com.auth0.jwt.algorithms.Algorithm;
import com.sun.management.ThreadMXBean;
import dev.tercet.api.Ingest;
import dev.tercet.model.Json;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.ECPublicKey;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Not a test: prints the figures in journal/security.md. Each is one thread's CPU time, the best of eight runs. */
final class RequestCosts {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int CHECKS = 1_000;

    private record Document(long[][] edges) {}

    private RequestCosts() {}

    static void main() throws Exception {
        long[] ends = new Random(1)
                .longs(2 * Ingest.MAX_RECORDS, 47_000_000_000L, 48_000_000_000L)
                .toArray();
        List<String> pairs = IntStream.range(0, Ingest.MAX_RECORDS)
                .mapToObj(i -> ends[2 * i] + "," + ends[2 * i + 1])
                .toList();
        byte[] csv = String.join("\n", pairs).getBytes(StandardCharsets.UTF_8);
        byte[] json = ("{\"edges\":[[" + String.join("],[", pairs) + "]]}").getBytes(StandardCharsets.UTF_8);
        ByteBuffer binary = ByteBuffer.allocate(8 * ends.length).order(ByteOrder.LITTLE_ENDIAN);
        binary.asLongBuffer().put(ends);
        measure("binary, streamed", () -> Format.BINARY.read(new ByteArrayInputStream(binary.array()), _ -> {}));
        measure("CSV, streamed", () -> Format.CSV.read(new ByteArrayInputStream(csv), _ -> {}));
        measure(
                "CSV, split and parseLong",
                () -> new String(csv, StandardCharsets.UTF_8)
                        .lines()
                        .flatMap(line -> Stream.of(line.split(",")))
                        .mapToLong(Long::parseLong)
                        .toArray());
        measure("JSON, streamed", () -> Format.JSON.read(new ByteArrayInputStream(json), _ -> {}));
        measure("JSON, bound to long[][]", () -> Json.read(json, Document.class));

        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        KeyPair keys = generator.generateKeyPair();
        for (Algorithm algorithm : List.of(
                Algorithm.HMAC256(new byte[64]),
                Algorithm.ECDSA256((ECPublicKey) keys.getPublic(), (ECPrivateKey) keys.getPrivate()))) {
            String token = JWT.create()
                    .withSubject("kari")
                    .withClaim("role", "ANALYST")
                    .sign(algorithm);
            JWTVerifier verifier = JWT.require(algorithm).build();
            measure(
                    CHECKS + " tokens, " + algorithm.getName(),
                    () -> IntStream.range(0, CHECKS).forEach(_ -> verifier.verify(token)));
        }
    }

    private static void measure(String what, Runnable work) {
        long bestNanos = Long.MAX_VALUE;
        long bytes = 0;
        for (int run = 0; run < 8; run++) {
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            work.run();
            bestNanos = Math.min(bestNanos, THREADS.getCurrentThreadCpuTime() - startNanos);
            bytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        }
        System.out.printf("%-26s %6.1f ms %5d MB allocated%n", what, bestNanos / 1e6, bytes >> 20);
    }
}
