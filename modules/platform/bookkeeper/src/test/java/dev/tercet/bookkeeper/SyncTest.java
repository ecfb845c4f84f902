package dev.tercet.bookkeeper;

import static dev.tercet.bookkeeper.Outcomes.answer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Registry;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Killing a process does not lose what it wrote without a sync, so no fault test can miss one. Here the JVM's flight
 * recorder lists every sync, and each confirmation must have its own between the request and the reply.
 */
class SyncTest {
    private static final int WRITES = 20;

    @Name("Append")
    static final class Append extends Event {}

    @Name("Write")
    static final class Write extends Event {}

    @Test
    void nothingIsConfirmedBeforeItIsSynced(@TempDir Path root) throws Exception {
        try (Recording recording = new Recording();
                TestCluster cluster = new TestCluster(3, root, null)) {
            recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
            recording.start();
            cluster.start(0, 1, 2);
            Storage storage = cluster.node(0);
            Ledgers.Writer writer =
                    answer(() -> storage.ledgers().create(new Ledgers.Author("log", 1), "host-0", "host-1"));
            for (int count = 0; count < WRITES; count++) {
                Append append = new Append();
                append.begin();
                writer.append(new byte[100]).join();
                append.commit();

                String key = "key " + count;
                Write write = new Write();
                write.begin();
                answer(() -> storage.registry().write(key, new byte[100], Registry.ABSENT));
                write.commit();
            }
            recording.stop();
            recording.dump(root.resolve("recording"));
            List<RecordedEvent> events = RecordingFile.readAllEvents(root.resolve("recording"));

            assertThat(named("Append", events))
                    .hasSize(WRITES)
                    .allSatisfy(append -> assertThat(syncedDuring(append, "bookie/1/journal", events))
                            .as("the bookies that synced their journals")
                            .contains(0, 1));
            assertThat(named("Write", events))
                    .hasSize(WRITES)
                    .allSatisfy(write -> assertThat(syncedDuring(write, "voter/version-2/log.", events))
                            .as("the voters that synced their logs")
                            .hasSizeGreaterThanOrEqualTo(2));
            assertThat(named("jdk.FileForce", events))
                    .as("syncs of snapshots")
                    .anyMatch(sync -> path(sync).endsWith("unfinished-snapshot"));
        }
    }

    private static List<Integer> syncedDuring(RecordedEvent request, String path, List<RecordedEvent> events) {
        List<RecordedEvent> syncs = named("jdk.FileForce", events).stream()
                .filter(sync -> !sync.getStartTime().isBefore(request.getStartTime())
                        && !sync.getEndTime().isAfter(request.getEndTime()))
                .toList();
        return IntStream.range(0, 3)
                .filter(node ->
                        syncs.stream().anyMatch(sync -> path(sync).contains(TestCluster.name(node) + "/" + path)))
                .boxed()
                .toList();
    }

    private static String path(RecordedEvent sync) {
        return String.valueOf(sync.getString("path"));
    }

    private static List<RecordedEvent> named(String name, List<RecordedEvent> events) {
        return events.stream()
                .filter(event -> event.getEventType().getName().equals(name))
                .toList();
    }
}
