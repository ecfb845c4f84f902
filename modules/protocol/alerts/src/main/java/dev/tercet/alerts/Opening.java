package dev.tercet.alerts;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An analyst's request to open an alert.
 *
 * @param members distinct and ascending
 * @param fingerprint of the request with its members in that order
 * @param asSent of the request as it came, which is what a node of format 11 has stored
 */
record Opening(List<Long> members, @Nullable String note, String author, long fingerprint, long asSent) {
    /** An older node would drop a case's fingerprint, and take its evidence for that of a restored ring. */
    static final int FORMAT = 11;

    /** @param random gives the fingerprint of a request without a key, which the store may work out twice */
    static Opening of(Alerts.Case given, String author, LongSupplier random) {
        List<Long> members = given.members().stream().distinct().sorted().toList();
        if (members.isEmpty()
                || members.size() > Alerts.MAX_MEMBERS
                || !members.stream().allMatch(Numbers::isValid)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "a case has from 1 to " + Alerts.MAX_MEMBERS + " subscribers as members");
        }
        if (given.editId() == null) {
            long unique = random.getAsLong();
            return new Opening(members, given.note(), author, unique, unique);
        }
        Alerts.Case inOrder = new Alerts.Case(members, given.note(), given.editId());
        return new Opening(
                members,
                given.note(),
                author,
                Inbox.fingerprintOf(inOrder, author),
                Inbox.fingerprintOf(given, author));
    }

    /** What an earlier attempt has opened. It is not sought by its members, since they may have been erased. */
    Optional<StoredAlert> findIn(Draft draft) {
        List<Long> ids = new ArrayList<>();
        draft.base()
                .visit(
                        _ -> true,
                        (_, page) -> page.alerts().stream()
                                .filter(alert -> isKnownBy(alert.opening()))
                                .forEach(alert -> ids.add(alert.id())));
        return ids.stream().findFirst().flatMap(draft::get);
    }

    private boolean isKnownBy(@Nullable Long stored) {
        return stored != null && (stored == fingerprint || stored == asSent);
    }

    /** Evidence from before this stamp could bring back the edges of a member who has been erased. */
    long earliestEvidence(Index index) {
        return index.lists().erasures().stream()
                .filter(erasure -> members.contains(erasure.number()))
                .mapToLong(Erasure::stamp)
                .reduce(index.manifest().value().erasedThrough(), Math::max);
    }

    StoredAlert opened(long id, Answers.Group evidence, long now) {
        long formed = evidence.watermark();
        String reason = "An analyst opened this case. Numbers: " + members.size() + ". Links among them: "
                + evidence.edges().size() + ". Triangles: " + evidence.triangles() + ".";
        return new StoredAlert(
                new Summary(
                        id,
                        members,
                        formed,
                        Math.max(formed, now),
                        0,
                        0,
                        reason,
                        Alerts.State.OPEN,
                        author,
                        null,
                        fingerprint),
                evidence.edges().stream()
                        .map(edge -> Link.of(new Alerts.Edge(edge.members(), Link.OLD, edge.firstSeen())))
                        .toList(),
                note == null || note.isBlank() ? List.of() : List.of(new Alerts.Note(author, now, note)),
                List.of(new Alerts.Note(author, now, "Opened this case")),
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }
}
