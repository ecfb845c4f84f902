package dev.tercet.checker;

import static java.util.Objects.requireNonNull;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Follows one watch for the whole run, resuming it at another of the site's nodes every so often. */
final class Watcher {
    private static final int EVENTS_PER_CONNECTION = 50;
    private static final long RETRY_MS = 500;
    /** A machine that loses power closes no connection, so without a limit the watch would wait for it for ever. */
    private static final long LONGEST_CONNECTION_S = 30;

    private final Recording recording;
    private final String site;
    private final Question question;
    private long lastEventId;

    Watcher(Recording recording, String site) {
        this.recording = recording;
        this.site = site;
        this.question = Question.of(
                Kind.WATCH,
                IntStream.range(0, 3).mapToObj(recording.traffic::numberOf).toList());
    }

    void keepWatching() throws InterruptedException {
        while (true) {
            try {
                watch(recording.endpoints.pick(site));
            } catch (IOException _) {
                // The node has gone. The next connection must carry on where this one ended.
            }
            Thread.sleep(RETRY_MS);
        }
    }

    private void watch(Endpoints.Node node) throws IOException, InterruptedException {
        long opened = System.currentTimeMillis();
        var response = recording.endpoints.stream(node, Analyst.pathOf(question), lastEventId);
        CompletableFuture.delayedExecutor(LONGEST_CONNECTION_S, TimeUnit.SECONDS)
                .execute(() -> hangUp(response.body()));
        try (var lines = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
            Map<String, String> fields = new HashMap<>();
            int events = 0;
            for (String line; events < EVENTS_PER_CONNECTION && (line = lines.readLine()) != null; ) {
                if (!line.isEmpty()) {
                    String[] field = line.split(": ?", 2);
                    fields.put(field[0], field[field.length - 1]);
                    continue;
                }
                if ("advance".equals(fields.get("event"))) {
                    Reply reply = Endpoints.reply(node, opened, 200, null, requireNonNull(fields.get("data")));
                    recording.write(Answer.of(question.after(lastEventId), reply, List.of()));
                    lastEventId = Long.parseLong(fields.get("id"));
                }
                fields.clear();
                events++;
            }
        }
    }

    private static void hangUp(InputStream body) {
        try {
            body.close();
        } catch (IOException _) {
            // It has ended already.
        }
    }
}
