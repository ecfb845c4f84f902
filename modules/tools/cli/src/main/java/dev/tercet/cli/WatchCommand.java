package dev.tercet.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tercet.client.TercetClient;
import dev.tercet.client.Watch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "watch", description = "Follow the count, and any subscribers, as T advances.")
final class WatchCommand implements Runnable {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private record Named(String event, @JsonUnwrapped Watch.Event fields) {}

    @Parameters(
            split = ",",
            paramLabel = "NUMBER",
            converter = SubscriberNumber.class,
            description = "Subscribers to follow.")
    private List<Long> numbers = new ArrayList<>();

    @Option(
            names = "--after",
            paramLabel = "STAMP",
            converter = When.Stamp.class,
            description = "Resume after this watermark.")
    private long after;

    @Option(names = "--events", paramLabel = "N", description = "Stop after this many events.")
    private long events = Long.MAX_VALUE;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        WatermarkFile seen = target.seen();
        long floor = after > 0 ? 0 : seen.read();
        TercetClient client = target.client(TIMEOUT);
        client.advanceTo(floor);
        try (Watch watch = client.watch(numbers, after)) {
            for (long printed = 0; printed < events; ) {
                Watch.Event event = watch.next();
                if (event.watermark() >= floor || event instanceof Watch.Frozen) {
                    seen.raiseTo(event.watermark());
                    output.print(
                            new Named(event instanceof Watch.Frozen ? "frozen" : "advance", event),
                            () -> describe(event));
                    printed++;
                }
            }
        }
    }

    private static String describe(Watch.Event event) {
        return Words.clock(event.watermark()) + "  "
                + switch (event) {
                    case Watch.Advance advance ->
                        Words.number(advance.triangles()) + " triangles  " + Words.number(advance.edges()) + " edges"
                                + advance.subscribers().stream()
                                        .map(row -> "  |  " + row.subscriber() + ": " + Words.number(row.triangles()))
                                        .collect(Collectors.joining());
                    case Watch.Frozen frozen ->
                        "FROZEN for " + Words.span(System.currentTimeMillis() - frozen.watermark())
                                + frozen.heldBackBy().stream()
                                        .map(cause -> "; " + Words.cause(cause))
                                        .collect(Collectors.joining());
                };
    }
}
