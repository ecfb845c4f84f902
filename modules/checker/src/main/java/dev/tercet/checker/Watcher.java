package dev.tercet.checker;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Follows one watch for the whole run, resuming it at another of the site's nodes every so often. */
final class Watcher {
    private static final int EVENTS_PER_CONNECTION = 50;
    private static final long RETRY_MS = 500;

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
                    Reply reply = Endpoints.reply(node, opened, 200, null, fields.get("data"));
                    recording.write(Answer.of(question.after(lastEventId), reply, List.of()));
                    lastEventId = Long.parseLong(fields.get("id"));
                }
                fields.clear();
                events++;
            }
        }
    }
}
