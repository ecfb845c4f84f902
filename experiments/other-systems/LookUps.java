import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * Sends single look-ups to one node at a fixed rate: URL TOKEN NUMBERS_FILE RATE SECONDS. A look-up's time runs from when
 * it was due, so a stall counts against all that it delays. It prints each 15 s by itself.
 */
static final int CONNECTIONS = 200;

void main(String[] arguments) throws Exception {
    URI node = URI.create(arguments[0]);
    List<String> numbers = Files.readAllLines(Path.of(arguments[2]));
    int rate = Integer.parseInt(arguments[3]);
    long[] nanos = new long[rate * Integer.parseInt(arguments[4])];
    AtomicInteger failed = new AtomicInteger();
    long start = System.nanoTime() + 500_000_000;
    IntFunction<Callable<Void>> connection = first -> () -> {
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            socket.setTcpNoDelay(true);
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            for (int i = first; i < nanos.length; i += CONNECTIONS) {
                long due = start + i * 1_000_000_000L / rate;
                LockSupport.parkNanos(due - System.nanoTime());
                String number = numbers.get(ThreadLocalRandom.current().nextInt(numbers.size()));
                socket.getOutputStream().write(("GET /v1/subscribers/" + number + "?consistency=local HTTP/1.1\r\nHost: node\r\n"
                        + "Authorization: Bearer " + arguments[1] + "\r\n\r\n").getBytes(US_ASCII));
                String body = reply(in);
                nanos[i] = System.nanoTime() - due;
                if (!body.contains("\"subscriber\":" + number + ",") || body.contains("\"contacts\":0,")) {
                    failed.incrementAndGet();
                }
            }
        }
        return null;
    };
    try (ExecutorService threads = Executors.newFixedThreadPool(CONNECTIONS)) {
        for (Future<Void> done : threads.invokeAll(IntStream.range(0, CONNECTIONS).mapToObj(connection).toList())) {
            done.get();
        }
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf("%.0f look-ups/s, %d failed; ms at p50/p90/p99:", nanos.length / seconds, failed.get());
    for (int from = 0; from < nanos.length; from += 15 * rate) {
        long[] sorted = Arrays.stream(nanos).skip(from).limit(15 * rate).sorted().toArray();
        DoubleUnaryOperator millis = share -> sorted[(int) (share * sorted.length)] / 1e6;
        System.out.printf(" %.1f/%.1f/%.1f", millis.applyAsDouble(0.5), millis.applyAsDouble(0.9), millis.applyAsDouble(0.99));
    }
    System.out.println();
}

String reply(BufferedReader in) throws IOException {
    int length = 0;
    for (String line = in.readLine(); !line.isEmpty(); line = in.readLine()) {
        length = line.startsWith("Content-Length: ") ? Integer.parseInt(line.split(" ")[1]) : length;
    }
    StringBuilder body = new StringBuilder();
    while (body.length() < length) {
        body.append((char) in.read());
    }
    return body.toString();
}
