package dev.tercet.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rings that the cluster has found by itself, and the analysts' work on them. Calls block, and fail with a
 * TercetException. A change is saved at two sites before it returns. Making it twice does no harm, if an edit has an id.
 */
public interface Alerts {
    int MAX_MEMBERS = 100;
    int MAX_LISTED = 10_000;

    enum State {
        NEW,
        OPEN,
        FRAUD,
        BENIGN;

        @JsonValue
        public String id() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    enum ListName {
        /** These numbers are left out of new alerts. */
        ALLOW,
        /** A group with one of these numbers needs less surprise to raise an alert. */
        WATCH
    }

    /**
     * @param formed the stamp of the edge that made the group a ring, or the watermark at which a case was opened
     * @param updated when it last grew or was edited
     * @param score 0 for a case in which no scan has found a ring
     * @param closed the triangles that its sudden edges closed among the members
     * @param watched those members who are on the watch-list now
     * @param partOf the id of the alert that has taken this one in, once the two turned out to be one ring
     */
    record Alert(
            String id,
            List<Long> members,
            long formed,
            long updated,
            double score,
            long closed,
            String reason,
            State state,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            String owner,

            List<Long> watched,
            @Nullable String partOf) {
        /** One that stands by itself. */
        public Alert(
                String id,
                List<Long> members,
                long formed,
                long updated,
                double score,
                long closed,
                String reason,
                State state,
                @Nullable String owner,
                List<Long> watched) {
            this(id, members, formed, updated, score, closed, reason, state, owner, watched, null);
        }
    }

    /**
     * @param stamp 0 if the two had been in touch long before
     * @param firstSeen as in {@link Answers.Contact}
     */
    record Edge(
            List<Long> members,
            long stamp,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long firstSeen) {}

    record Note(String author, long stamp, String text) {}

    /** A verdict that the ring has outgrown, with the members and the evidence that it rested on. */
    record Verdict(State state, String author, long stamp, List<Long> members, List<Edge> edges) {}

    /**
     * @param history the latest changes of state and owner, in words
     * @param verdicts the earlier ones, oldest first
     */
    record Details(
            long watermark,
            @JsonUnwrapped Alert alert,
            List<Edge> edges,
            List<Note> notes,
            List<Note> history,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Verdict> verdicts) {
        public Details(long watermark, Alert alert, List<Edge> edges, List<Note> notes, List<Note> history) {
            this(watermark, alert, edges, notes, history, List.of());
        }
    }

    /**
     * @param states empty for all
     * @param member a number that the alerts must have
     */
    record Filter(
            long since,
            Set<State> states,
            @Nullable String owner,
            @Nullable Long member) {
        public Filter(long since, Set<State> states, @Nullable String owner) {
            this(since, states, owner, null);
        }
    }

    /**
     * @param counts of all alerts by state, whatever the filter
     * @param verdicts by id, the last verdict of each alert here that has outgrown one and has no new one yet
     */
    record Page(
            long watermark,
            List<Alert> alerts,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            String next,

            Map<String, Long> counts,
            Map<String, State> verdicts) {}

    /**
     * @param after where the next call should continue
     * @param scannedThrough the stamp that the scans for rings had reached; earlier releases did not say
     */
    record Feed(List<Alert> alerts, String after, @Nullable Long scannedThrough) {
        public Feed(List<Alert> alerts, String after) {
            this(alerts, after, null);
        }
    }

    /** What can happen to an alert, as far as other systems are told. */
    enum Happening {
        RAISED,
        /** Its ring gained members. */
        GREW,
        /** It became a part of another. */
        MERGED,
        /** It had a verdict, and is new or open again. */
        REOPENED,
        FRAUD,
        BENIGN;

        @JsonValue
        public String id() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * @param position grows from each event to the next, also across a restore
     * @param alert as it is now, which may be later
     */
    record Event(
            Happening event, long position, @JsonUnwrapped Alert alert) {}

    record Events(List<Event> events) {}

    /**
     * What is null stays as it is.
     *
     * @param owner empty for nobody
     * @param ifOwner the edit fails with CONFLICT unless this is the present owner; empty for nobody
     * @param ifState the same, for the present state
     * @param ifEdges the same, for the number of its edges, so that a verdict covers nothing that its author has not seen
     * @param editId any text that the client chooses anew for each edit, and sends again with its retries. Without it,
     *     each request counts as an edit of its own.
     * @param ifMembers the edit fails with CONFLICT unless these are its members. That settles an {@code ifEdges} which an
     *     erasure has made ambiguous.
     */
    record Edit(
            @Nullable State state,
            @Nullable String owner,
            @Nullable String note,
            @Nullable String ifOwner,
            @Nullable State ifState,
            @Nullable Integer ifEdges,
            @Nullable String editId,
            @Nullable List<Long> ifMembers) {
        public Edit(
                @Nullable State state,
                @Nullable String owner,
                @Nullable String note,
                @Nullable String ifOwner,
                @Nullable State ifState,
                @Nullable Integer ifEdges,
                @Nullable String editId) {
            this(state, owner, note, ifOwner, ifState, ifEdges, editId, null);
        }

        public Edit(@Nullable State state, @Nullable String owner, @Nullable String note, @Nullable String ifOwner) {
            this(state, owner, note, ifOwner, null, null, null);
        }

        public Edit withId(String id) {
            return new Edit(state, owner, note, ifOwner, ifState, ifEdges, id, ifMembers);
        }
    }

    /**
     * An alert that an analyst opens.
     *
     * @param editId as in {@link Edit}. A resend with the same one gets the case that was opened first
     */
    record Case(
            List<Long> members,
            @Nullable String note,
            @Nullable String editId) {}

    /** A number to be listed. What is null stays as it is. */
    record Addition(
            long subscriber,
            @Nullable String note,
            @Nullable Integer threshold) {}

    /** @param threshold on the watch-list, how many of its triangles within an hour raise an alert; null for the default */
    record Listed(
            long subscriber,
            String author,
            long stamp,
            String note,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer threshold) {
        public static final int DEFAULT_THRESHOLD = 10;

        public Listed(long subscriber, String author, long stamp, String note) {
            this(subscriber, author, stamp, note, null);
        }

        public Listed withNote(String other) {
            return new Listed(subscriber, author, stamp, other, threshold);
        }
    }

    record Numbers(List<Listed> numbers) {}

    /** @param console the address that the messages link to, or null for no link */
    record Webhook(String url, @Nullable String console) {}

    /**
     * @param host null if there is no webhook. The rest of its address is a secret, and is never shown.
     * @param waiting the events that have not been delivered yet
     */
    record WebhookStatus(@Nullable String host, long waiting) {}

    /** Highest score first. */
    Page list(Filter filter, int limit, @Nullable String cursor);

    /** The alerts that were raised after this one, in order. Ids only grow, also across a restore. */
    Feed feed(long after, int limit);

    /** Those after this position, in order. Of an alert's growths in a row, only the last is kept. */
    Events events(long after, int limit);

    Details get(long id);

    Details edit(long id, Edit edit, String author);

    /** The case belongs to its author, and its evidence is the edges that its members have among them now. */
    Details open(Case given, String author);

    Numbers numbers(ListName list);

    /** Adds all or none. A number that is listed already keeps what others wrote about it, and the note is added to theirs. */
    Numbers addAll(ListName list, List<Addition> additions, String author);

    default Numbers add(ListName list, long number, String note, @Nullable Integer threshold, String author) {
        return addAll(list, List.of(new Addition(number, note, threshold)), author);
    }

    default Numbers add(ListName list, long number, String note, String author) {
        return add(list, number, note, null, author);
    }

    Numbers remove(ListName list, long number);

    WebhookStatus webhook();

    /** Sends every later alert there, or nowhere if it is null. */
    WebhookStatus setWebhook(@Nullable Webhook webhook);

    /**
     * Takes the numbers' edges up to the stamp out of all alerts, and the numbers out of notes and lists. Every node that
     * is up deletes its older files soon after, and any other when it returns.
     */
    void forget(List<Long> numbers, long stamp);
}
