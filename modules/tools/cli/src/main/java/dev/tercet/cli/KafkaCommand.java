package dev.tercet.cli;

import dev.tercet.kafka.KafkaSource;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "kafka", description = "Feed one site from Kafka topics of text, JSON or Avro.")
final class KafkaCommand implements Callable<Void> {
    private static final long PROGRESS_EVERY_S = 10;
    private static final long STOP_TIMEOUT_S = 15;
    private static final Duration STATUS_TIMEOUT = Duration.ofMinutes(2);

    @Mixin
    private KafkaOptions kafka;

    @Option(names = "--topic", required = true, split = ",", paramLabel = "TOPIC", description = "What to read.")
    private List<String> topics;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            description = "Sources in one group share the partitions. Default: --kafka-config's group.id, or tercet.")
    private @Nullable String group;

    @Option(
            names = "--dead-letter-topic",
            paramLabel = "TOPIC",
            description = "For malformed messages. Default: the first topic + .dead.")
    private @Nullable String deadLetterTopic;

    // This lets the source pass a long run of bad messages, or read a topic in which most are of no use. It is off
    // because a wrong option would send a whole good topic to the dead letters
    // (journal/kafka-topics-as-they-come.md). Turn it on once you have looked at the messages that stop the source.
    @Option(names = "--allow-mostly-bad", description = "Go on even when most of a topic's messages are dead letters.")
    private boolean allowsMostlyBad;

    // A list that has dropped its oldest erasures cannot keep a replay from undoing those, so the source stops
    // (journal/bugs/more-replays-undid-erasures.md). Turn this on if you will erase again afterwards, from an exported
    // list.
    @Option(
            names = "--allow-unlisted-erasures",
            description = "Read messages again even if the list of erasures is not complete.")
    private boolean allowsUnlistedErasures;

    @Mixin
    private MessageOptions messages;

    @Mixin
    private Target target;

    @Mixin
    private MetricsPort metrics;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        String dead = Objects.requireNonNullElse(deadLetterTopic, topics.getFirst() + ".dead");
        KafkaSource source = new KafkaSource(
                messages.sender(target.client()),
                new KafkaSource.Options(
                        topics,
                        messages.format(() -> NumberOptions.countriesOf(target.client(STATUS_TIMEOUT))),
                        allowsMostlyBad,
                        allowsUnlistedErasures,
                        dead,
                        settings()));
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        // Leaving the group hands the partitions over at once.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            source.stop();
            stopped.completeOnTimeout(null, STOP_TIMEOUT_S, TimeUnit.SECONDS).join();
        }));
        try (Closeable _ = metrics.serve(meters -> expose(source, meters));
                ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor()) {
            ticker.scheduleAtFixedRate(
                    () -> show(source.progress()), PROGRESS_EVERY_S, PROGRESS_EVERY_S, TimeUnit.SECONDS);
            source.run();
            show(source.progress());
        } finally {
            stopped.complete(null);
        }
        return null;
    }

    Map<String, String> settings() throws IOException {
        Map<String, String> settings = new HashMap<>(kafka.settings());
        settings.put("group.id", group != null ? group : settings.getOrDefault("group.id", "tercet"));
        return settings;
    }

    private static void expose(KafkaSource source, MeterRegistry meters) {
        FunctionCounter.builder(
                        "tercet.kafka.records", source, it -> it.progress().records())
                .description("Records that the cluster has acknowledged")
                .register(meters);
        FunctionCounter.builder(
                        "tercet.kafka.dead.letters", source, it -> it.progress().deadLetters())
                .description("Messages that could not be used")
                .register(meters);
        FunctionCounter.builder(
                        "tercet.kafka.skipped", source, it -> it.progress().skipped())
                .description("Tombstones and deletes, which hold no call")
                .register(meters);
        Gauge.builder("tercet.kafka.paused", () -> source.progress().paused() ? 1 : 0)
                .description("1 while the cluster takes no batch")
                .register(meters);
    }

    private void show(KafkaSource.Progress progress) {
        output.print(
                progress,
                () -> Words.number(progress.records()) + " records acknowledged, "
                        + Words.number(progress.deadLetters()) + " dead letters"
                        + (progress.skipped() > 0
                                ? ", " + Words.number(progress.skipped()) + " tombstones and deletes skipped"
                                : "")
                        + (progress.paused() ? ", paused" : "")
                        + (progress.reasons().isEmpty()
                                ? ""
                                : "\n" + Rejects.summary(">MESSAGES", progress.reasons())));
    }
}
