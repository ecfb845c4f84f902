package dev.tercet.checker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.checker.Event.Review;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The promises about the analysts' work on alerts. */
record ReviewChecks(History history, long clockErrorMs, Verdict verdict) {
    private static final Set<Integer> EXPLICIT = Set.of(404, 409, 429, 503);

    void run() {
        history.reviews().stream().collect(Collectors.groupingBy(Review::alert)).forEach(this::checkAlert);
    }

    private void checkAlert(String alert, List<Review> reviews) {
        Map<String, String> states = new HashMap<>();
        Map<String, Long> savedAt = new HashMap<>();
        for (Review review : reviews) {
            if (review.edit() != null) {
                states.put(review.edit().note(), review.edit().state());
                if (review.reply().succeeded()) {
                    savedAt.merge(review.edit().note(), review.reply().received(), Math::min);
                }
            }
        }
        verdict.add("edits of alerts saved", savedAt.size());
        for (Review review : reviews) {
            Reply reply = review.reply();
            if (isFinal(reply)) {
                List<String> notes = reply.json().path("notes").findValuesAsText("text");
                checkNotes(review, notes, savedAt);
                if (!notes.isEmpty() && states.containsKey(notes.getLast())) {
                    checkVerdict(review, new Event.Edit(notes.getLast(), states.getOrDefault(notes.getLast(), "")));
                }
            }
            if (reply.status() > 0 && !reply.succeeded()) {
                verdict.check(
                        Promise.ERRORS_ARE_EXPLICIT,
                        EXPLICIT.contains(reply.status()) && !reply.text("code").isEmpty(),
                        review::toString);
            }
        }
        verdict.check(
                Promise.NOTES_AND_VERDICTS_SURVIVE,
                reviews.stream().map(Review::reply).anyMatch(reply -> isFinal(reply) && isLate(reply)),
                () -> "nobody would show alert " + alert + " at the end");
    }

    private boolean isLate(Reply reply) {
        return history.runs().stream().anyMatch(run -> reply.sent() >= run.until());
    }

    private static boolean isFinal(Reply reply) {
        return reply.succeeded() || reply.status() == 404;
    }

    /** It has every note that was saved before it was asked for, and none twice, however often it was sent. */
    private void checkNotes(Review review, List<String> notes, Map<String, Long> savedAt) {
        List<String> missing = savedAt.entrySet().stream()
                .filter(saved -> saved.getValue() < review.reply().sent() - clockErrorMs)
                .map(Map.Entry::getKey)
                .filter(note -> !notes.contains(note))
                .toList();
        boolean hasOwn = review.edit() == null || notes.contains(review.edit().note());
        verdict.check(
                Promise.NOTES_AND_VERDICTS_SURVIVE,
                review.reply().succeeded()
                        && hasOwn
                        && missing.isEmpty()
                        && Set.copyOf(notes).size() == notes.size(),
                () -> "the notes are %s, without %s: %s".formatted(notes, missing, review));
    }

    /** The last edit stands. Only a ring that gains members undoes a verdict, and the alert then keeps it as an earlier one. */
    private void checkVerdict(Review review, Event.Edit last) {
        JsonNode body = review.reply().json();
        String state = body.path("state").asText();
        JsonNode earlier = body.path("verdicts").path(body.path("verdicts").size() - 1);
        verdict.check(
                Promise.NOTES_AND_VERDICTS_SURVIVE,
                state.equals("new")
                        ? earlier.path("state").asText().equals(last.state())
                        : state.equals(last.state())
                                && body.path("owner").asText().equals(last.note()),
                () -> "the alert is %s after %s: %s".formatted(state, last, review));
    }
}
