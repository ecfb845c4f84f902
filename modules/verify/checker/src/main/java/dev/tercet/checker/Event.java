package dev.tercet.checker;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are the recorder's, in ms since 1970. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Run.class),
    @JsonSubTypes.Type(Event.Attempt.class),
    @JsonSubTypes.Type(Event.LookUp.class),
    @JsonSubTypes.Type(Event.Erasure.class),
    @JsonSubTypes.Type(Event.ErasurePage.class),
    @JsonSubTypes.Type(Event.Retention.class),
    @JsonSubTypes.Type(Event.Review.class),
    @JsonSubTypes.Type(Event.Answer.class)
})
sealed interface Event {
    int VERSION = 1;

    /** The time in which one recorder offered load at these sites. It is the last line of its history. */
    record Run(int version, long seed, List<String> sites, long from, long until) implements Event {}

    /** Records {@code first} to {@code first + size} of a stream of {@link Traffic}. */
    record Batch(String site, long sequence, int stream, long first, int size) {
        boolean isCostly() {
            return stream == Traffic.COSTLY_STREAM;
        }
    }

    enum Purpose {
        SAVE,
        /** The batch has been acknowledged, and is sent again unchanged. */
        RESEND,
        /** The batch has been acknowledged, and other records are sent under its sequence. */
        CONFLICT,
        /** Its last record is invalid. */
        MALFORMED,
        /** It has no producer, and holds only records that have been acknowledged before. */
        REPEATS
    }

    record Attempt(Batch batch, Purpose purpose, Reply reply) implements Event {
        boolean acknowledged() {
            return reply.succeeded();
        }

        boolean refused() {
            return reply.status() == Reply.NOT_SENT || reply.text("outcome").equals("refused");
        }

        boolean unknown() {
            return !acknowledged() && !refused();
        }
    }

    record LookUp(Batch batch, Reply reply) implements Event {}

    record Erasure(long number, Reply reply) implements Event {
        long stamp() {
            return reply.number("stamp");
        }

        long done() {
            return Math.max(stamp(), reply.number("done"));
        }

        boolean unknown() {
            return !reply.succeeded()
                    && reply.status() != Reply.NOT_SENT
                    && !reply.text("outcome").equals("refused");
        }
    }

    /** What {@code /v1/erasures} said at the end, which settles the erasures in doubt. */
    record ErasurePage(Reply reply) implements Event {}

    /** What {@code /v1/retention} said. Only a history in which edges leave has one. */
    record Retention(Reply reply) implements Event {}

    /** It sets the state, adds the note, and makes the note's text the owner, all at once. */
    record Edit(String note, String state) {}

    /** @param edit null if the alert was only read */
    record Review(String alert, @Nullable Edit edit, Reply reply) implements Event {}

    enum Kind {
        COUNT,
        SUBSCRIBERS,
        SURGES,
        TRIANGLES,
        CONTACTS,
        WATCH
    }

    /**
     * @param at 0 unless the question is about the past
     * @param resumedAfter for a watch, the id of the event before; 0 for the first
     */
    record Question(
            Kind kind,
            List<Long> numbers,
            int windowS,
            int limit,
            boolean local,
            long minWatermark,
            long at,
            long resumedAfter) {
        static Question of(Kind kind, List<Long> numbers) {
            return new Question(kind, numbers, 0, 0, false, 0, 0, 0);
        }

        Question sized(int otherWindowS, int otherLimit) {
            return new Question(kind, numbers, otherWindowS, otherLimit, local, minWatermark, at, resumedAfter);
        }

        Question locally() {
            return new Question(kind, numbers, windowS, limit, true, minWatermark, at, resumedAfter);
        }

        Question atLeast(long stamp) {
            return new Question(kind, numbers, windowS, limit, local, stamp, at, resumedAfter);
        }

        Question asOf(long stamp) {
            return new Question(kind, numbers, windowS, limit, local, minWatermark, stamp, resumedAfter);
        }

        Question after(long eventId) {
            return new Question(kind, numbers, windowS, limit, local, minWatermark, at, eventId);
        }
    }

    /** @param watermark 0 if the question failed */
    record Answer(Question question, long watermark, Reply reply, List<Reply> laterPages) implements Event {
        static Answer of(Question question, Reply reply, List<Reply> laterPages) {
            return new Answer(question, reply.succeeded() ? reply.number("watermark") : 0, reply, laterPages);
        }

        /** Whether it is a successful answer at the newest T, with the default consistency. */
        boolean current() {
            return reply.succeeded() && question.kind() != Kind.WATCH && !question.local() && question.at() == 0;
        }

        List<Reply> pages() {
            return Stream.concat(Stream.of(reply), laterPages.stream()).toList();
        }

        long stalenessMs() {
            return reply.received() - watermark;
        }
    }
}
