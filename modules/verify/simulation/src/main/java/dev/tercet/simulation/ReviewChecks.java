package dev.tercet.simulation;

import dev.tercet.api.Alerts;
import dev.tercet.model.ErrorCode;
import dev.tercet.simulation.History.Review;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What analysts were promised of their work on alerts. */
final class ReviewChecks {
    /** Such a note comes from an edit of another alert, which this one has taken in. */
    private static final String COPIED_FROM_A_PART = "On alert #";

    private ReviewChecks() {}

    static Stream<String> notesAndVerdictsSurvive(History history) {
        return history.reviews.stream()
                .flatMap(review -> fault(review, history).map(fault -> fault + ": " + review).stream());
    }

    private static Optional<String> fault(Review review, History history) {
        if (!review.reply().isOk()) {
            ErrorCode error = review.reply().error();
            // An alert that is full of notes refuses more, and a part of another refuses a verdict of its own.
            return error == null || error.httpStatus() == 503 || error == ErrorCode.CONFLICT
                    ? Optional.empty()
                    : Optional.of("the alert is gone, or the error is wrong");
        }
        Alerts.Details shown = review.reply().get();
        List<String> notes = shown.notes().stream().map(Alerts.Note::text).toList();
        if (Set.copyOf(notes).size() < notes.size()) {
            return Optional.of("a note is there twice");
        }
        List<String> own = notes.stream()
                .filter(note -> !note.startsWith(COPIED_FROM_A_PART))
                .toList();
        return history.reviews.stream()
                .filter(other ->
                        other.alert() == review.alert() && other.reply().isOk())
                .filter(other -> other.receivedMillis() < review.askedMillis() || other.equals(review))
                .flatMap(other -> Stream.ofNullable(other.note()))
                .filter(note -> !notes.contains(note))
                .map(note -> "the saved note " + note + " is missing")
                .findFirst()
                .or(() -> own.isEmpty() || stands(history.edits.get(own.getLast()), shown)
                        ? Optional.empty()
                        : Optional.of("the last edit does not stand"));
    }

    /** Only a ring that gains members undoes a verdict, and the alert then keeps it as an earlier one. */
    private static boolean stands(Alerts.@Nullable Edit edit, Alerts.Details shown) {
        if (edit == null) {
            return false;
        }
        Alerts.Alert alert = shown.alert();
        return alert.state() == Alerts.State.NEW
                ? !shown.verdicts().isEmpty() && shown.verdicts().getLast().state() == edit.state()
                : alert.state() == edit.state() && Objects.equals(alert.owner(), edit.owner());
    }
}
