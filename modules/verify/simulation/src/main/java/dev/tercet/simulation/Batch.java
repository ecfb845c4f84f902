package dev.tercet.simulation;

import dev.tercet.api.Ingest;
import dev.tercet.model.Erasure;
import dev.tercet.model.Numbers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One batch, and all that its producer ever learnt about it. */
final class Batch {
    static final String RING = "ring";

    /** @param stamp null unless acknowledged */
    record Attempt(
            long sentMillis, long repliedMillis, @Nullable Long stamp, boolean refused) {}

    /**
     * @param stamp null if the reply was that the batch is not saved
     * @param through the stamp through which such a reply is final
     */
    record Lookup(
            long askedMillis, long repliedMillis, @Nullable Long stamp, long through) {
        Lookup(long askedMillis, long repliedMillis, @Nullable Long stamp) {
            this(askedMillis, repliedMillis, stamp, 0);
        }
    }

    final int site;
    final @Nullable String producer;
    final long sequence;
    final long[] ends;

    /** If there are any, the batch has these instead of its records. */
    List<Erasure> erasures = List.of();

    /** A number that occurs in this batch only, so that its contacts show whether the batch counts. */
    final long marker;

    /** It reuses the producer and sequence of a batch that was already acknowledged. */
    final boolean reusesSequence;

    private final long madeMillis;

    /** When each attempt that is still without an outcome was sent. */
    final List<Long> awaited = new ArrayList<>();

    final List<Attempt> attempts = new ArrayList<>();
    final List<Lookup> lookups = new ArrayList<>();

    /** The stamp from which the marker is counted once all faults have ended, or null if it is not. */
    @Nullable
    Long countedFrom;

    /** The latest stamp that its attempts allow. */
    long notAfter = Long.MAX_VALUE;

    /** The longest wait for a reply from a node that was running all the while. */
    long longestWaitMillis;

    Batch(int site, @Nullable String producer, long sequence, long[] ends, boolean reusesSequence, long madeMillis) {
        this.madeMillis = madeMillis;
        this.site = site;
        this.producer = producer;
        this.sequence = sequence;
        this.ends = ends;
        this.marker = ends[0];
        this.reusesSequence = reusesSequence;
    }

    /** Most batches are of calls that are made now. The others are from tomorrow, unknown, or up to half a year old. */
    long calledAt() {
        long hash = Numbers.hash(marker, 1) >>> 1;
        if (RING.equals(producer)) {
            // Its alert is awaited, and calls of an old or unknown time are not sudden.

            return Ingest.ANY_TIME;
        }
        return switch ((int) (hash % 16)) {
            case 0 -> 0;
            case 1 -> madeMillis + 86_400_000;
            case 2, 3, 4, 5 -> madeMillis - (hash >>> 12) % (1L << 16 + (hash >>> 4 & 0xff) % 19);
            default -> Ingest.ANY_TIME;
        };
    }

    Optional<Attempt> acknowledgement() {
        return attempts.stream().filter(attempt -> attempt.stamp() != null).findFirst();
    }

    /** The moments at which it may have been saved without its producer knowing. */
    Stream<Long> doubts() {
        return acknowledgement().isPresent()
                ? Stream.empty()
                : Stream.concat(
                        awaited.stream(),
                        attempts.stream().filter(attempt -> !attempt.refused()).map(Attempt::sentMillis));
    }

    boolean wasOnlyRefused() {
        return attempts.stream().allMatch(Attempt::refused);
    }

    @Override
    public String toString() {
        return "batch " + producer + "/" + sequence + " of site " + site + " (marker " + marker + ", counted from "
                + countedFrom + ") " + attempts + " " + lookups;
    }
}
