package dev.tercet.checker;

import dev.tercet.checker.Event.Edit;
import dev.tercet.checker.Event.Question;
import dev.tercet.checker.Event.Review;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works on the top alerts at one site, as other sites do at the same time, and looks at somebody's contacts. */
record Reviewer(Recording recording, Analyst analyst) {
    private static final long PAUSE_MS = 2_000;

    /** Each edit copies a page of alerts to every site. This keeps them to what analysts might do, and within 100 notes. */
    private static final int EDIT_ONE_IN = 4;

    private static final int ALERTS = 3;
    private static final List<String> STATES = List.of("open", "fraud", "benign");

    void keepReviewing() throws InterruptedException, IOException {
        while (true) {
            Thread.sleep(PAUSE_MS);
            analyst.ask(
                    Question.of(Event.Kind.CONTACTS, recording.someNumbers(1)).sized(0, 20));
            List<String> ids = recording
                    .endpoints
                    .get(node(), "/v1/alerts?limit=" + ALERTS)
                    .json()
                    .path("alerts")
                    .findValuesAsText("id");
            if (!ids.isEmpty() && ThreadLocalRandom.current().nextInt(EDIT_ONE_IN) == 0) {
                review(ids.get(ThreadLocalRandom.current().nextInt(ids.size())));
            }
        }
    }

    private void review(String alert) throws InterruptedException, IOException {
        RandomGenerator random = ThreadLocalRandom.current();
        // It has no digits, which an erasure could take for a number.
        String note =
                random.ints(12, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
        Edit edit = new Edit(note, STATES.get(random.nextInt(STATES.size())));
        byte[] body = History.JSON.writeValueAsBytes(
                Map.of("note", note, "owner", note, "state", edit.state(), "edit_id", note));
        recording.editedAlerts.add(alert);
        int attempts = 1 + random.nextInt(2);
        for (int attempt = 0; attempt < attempts; attempt++) {
            write(alert, edit, recording.endpoints.patch(node(), "/v1/alerts/" + alert, body));
        }
        read(alert);
    }

    /** Returns whether the node knew. */
    boolean read(String alert) throws InterruptedException {
        Reply reply = recording.endpoints.get(node(), "/v1/alerts/" + alert);
        write(alert, null, reply);
        return reply.succeeded() || reply.status() == 404;
    }

    private void write(String alert, @Nullable Edit edit, Reply reply) {
        recording.write(new Review(alert, edit, reply));
    }

    private Endpoints.Node node() {
        return recording.endpoints.pick(analyst.site());
    }
}
