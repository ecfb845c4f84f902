package dev.tercet.api;

import dev.tercet.model.Edges;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How records enter the cluster. Calls block, and fail with a TercetException. */
public interface Ingest {
    int MAX_RECORDS = 1_000_000;

    /** Clients know by these words that a refusal with BUFFERS_FULL is for the batch's size, so they never change. */
    String TOO_NARROW = "is too narrow for this batch";

    /**
     * @param producer null if the batch will not be resent under a name and sequence
     * @param token the id of the token that sent it, or empty for a batch that came by no token
     */
    record Batch(@Nullable String producer, long sequence, Edges records, String token) {
        public Batch(@Nullable String producer, long sequence, Edges records) {
            this(producer, sequence, records, "");
        }
    }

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

    /** Fails with NOT_FOUND if the batch is not saved, and with HISTORY_GONE if its site may have forgotten it. */
    long stampOf(String site, String producer, long sequence);

    /** The same, on behalf of a batch that has already used some of its time. */
    default long stampOf(String site, String producer, long sequence, long spentMillis) {
        return stampOf(site, producer, sequence);
    }
}
