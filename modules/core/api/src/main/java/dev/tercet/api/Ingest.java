package dev.tercet.api;

import dev.tercet.model.Edges;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How records enter the cluster. Calls block, and fail with a TercetException. */
public interface Ingest {
    int MAX_RECORDS = 1_000_000;

    /** The {@code notAfter} of an attempt that has no such limit, and the {@code calledAt} of calls that are made now. */
    long ANY_TIME = Long.MAX_VALUE;

    /** Clients know by these words that a refusal with BUFFERS_FULL is for the batch's size, so they never change. */
    String TOO_NARROW = "is too narrow for this batch";

    /**
     * @param producer null if the batch will not be resent under a name and sequence
     * @param token the id of the token that sent it, or empty for a batch that came by no token
     * @param notAfter the latest stamp that this attempt may give it
     * @param calledAt when its calls were made. One that is later than its stamp counts as the stamp, and 0 is unknown
     * @param isBackfill whether its edges are to raise no alert, whatever their date
     * @param head null unless it has runs or moves offsets. If it moves them, it has no producer
     */
    record Batch(
            @Nullable String producer,
            long sequence,
            Edges records,
            String token,
            long notAfter,
            long calledAt,
            boolean isBackfill,
            Offsets.@Nullable Head head) {
        public Batch(@Nullable String producer, long sequence, Edges records, String token) {
            this(producer, sequence, records, token, ANY_TIME, ANY_TIME, false, null);
        }

        public Batch(@Nullable String producer, long sequence, Edges records) {
            this(producer, sequence, records, "");
        }

        public Batch withNotAfter(long stamp) {
            return new Batch(producer, sequence, records, token, stamp, calledAt, isBackfill, head);
        }

        public Batch withCalledAt(long stamp) {
            return new Batch(producer, sequence, records, token, notAfter, stamp, isBackfill, head);
        }

        public Batch asBackfill() {
            return new Batch(producer, sequence, records, token, notAfter, calledAt, true, head);
        }

        public Offsets.@Nullable Advance advance() {
            return head == null ? null : head.advance();
        }

        public Batch moving(Offsets.Head offsets) {
            return new Batch(producer, sequence, records, token, notAfter, calledAt, isBackfill, offsets);
        }
    }

    /** What a look-up finds. */
    sealed interface Fate {}

    record Saved(long stamp) implements Fate {}

    /** @param through the batch can no longer be saved with this stamp or an earlier one */
    record Unsaved(long through) implements Fate {}

    /** @param unlistedThrough a batch that is found {@link Unsaved} may have been saved if it was first sent by this stamp */
    record Finding(Fate fate, OptionalLong unlistedThrough) {}

    /** @param possible see {@link #mayHaveSavedAfter} */
    record LaterBatches(boolean possible) {}

    record Receipt(long stamp, int records) {}

    /**
     * The numbers must be valid. Fails with IN_DOUBT if the batch may have been saved; any other failure is a refusal.
     */
    Receipt save(Batch batch);

    /**
     * The same, for a batch that has already used some of the time in which it must be answered.
     *
     * @param spentMillis goes on growing, so that no pause on the way to the lane gives the batch more time
     */
    default Receipt save(Batch batch, LongSupplier spentMillis) {
        return save(batch);
    }

    /**
     * Fails as {@link #save} would, if that is known without the records. It spares an overloaded node the reading of a
     * large batch. Returning promises nothing.
     */
    default void checkRoom(@Nullable String producer, long sequence) {}

    /** The same for a batch whose size is roughly known. A small one may get in where a large one cannot. */
    default void checkRoom(@Nullable String producer, long sequence, long likelyRecords) {
        checkRoom(producer, sequence);
    }

    /**
     * Whether this site has a batch with the same producer and sequence, or with the same moves of offsets. Saving it again
     * then costs nothing, and gives its first stamp or a conflict. Fails with NOT_READY if its lane cannot tell.
     *
     * @param spentMillis the time that the batch has already used
     */
    default boolean isResend(Batch batch, long spentMillis) {
        return false;
    }

    /**
     * Fails with HISTORY_GONE if the batch's site may have forgotten it.
     *
     * @param spentMillis the time that a batch has already used, if the look-up is made on its behalf
     */
    Fate lookUp(String site, String producer, long sequence, long spentMillis);

    /** The same, but it also answers for a batch that its site cannot tell from other producers' forgotten ones. */
    default Finding find(String site, String producer, long sequence) {
        return new Finding(lookUp(site, producer, sequence, 0), unlistedThrough());
    }

    /**
     * False only if every lane has confirmed that no batch or erasure so far has a later stamp. Fails with NOT_READY if
     * that depends on a lane which cannot tell yet.
     */
    default boolean mayHaveSavedAfter(long stamp) {
        return true;
    }

    /**
     * If the cluster comes from a backup that did not list all its batches, the watermark at which it was restored. A
     * batch that a look-up finds {@link Unsaved} may then have been saved up to this stamp all the same.
     */
    default OptionalLong unlistedThrough() {
        return OptionalLong.empty();
    }

    /**
     * Lists at least the named batches with this stamp or an earlier one. The pages count from 0. Once all have been read,
     * and none names an unlisted lane, {@link Privacy#erasures} has every erasure up to the stamp.
     */
    default SavedBatches savedThrough(long stamp, int page) {
        return SavedBatches.NONE;
    }

    /**
     * Fails with NOT_READY unless every lane of this site answers.
     *
     * @param asker the name of a token
     */
    default Offsets offsetsIn(String topic, String asker) {
        throw new TercetException(ErrorCode.NOT_FOUND, "no offsets are kept here");
    }

    /** Like {@link #lookUp}, but fails with NOT_FOUND if the batch is not saved. */
    default long stampOf(String site, String producer, long sequence) {
        if (lookUp(site, producer, sequence, 0) instanceof Saved(long stamp)) {
            return stamp;
        }
        throw new TercetException(ErrorCode.NOT_FOUND, denial(site, producer, sequence));
    }

    static String denial(String site, String producer, long sequence) {
        return site + " has not saved batch " + sequence + " of " + producer;
    }
}
