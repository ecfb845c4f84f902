package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Part;

/**
 * One replica of a part's graph.
 *
 * @param logged its change log reaches this epoch
 * @param credited its credit log reaches this epoch
 * @param durable its files and change log are on disk through this epoch; 0 while any shard is missing
 * @param missingBytes what it still has to copy from other replicas
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record GraphReport(
        Part part,
        State state,
        long logged,
        long credited,
        long durable,
        long memoryBytes,
        long diskBytes,
        long missingBytes,
        long work,
        Lead lead) {
    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    public enum State {
        /** Some shard is still being loaded, copied or repaired. */
        LOADING,
        /** It has every shard, but is too far behind to lead. */
        CATCHING_UP,
        READY,
        /** Its entries differ from another replica's, which puts the whole cluster in dispute. */
        DISAGREEING,
        /** It is a complete copy on disk, and keeps up with the log, but has no shards in memory. */
        STORING,
        /** It is a complete copy on disk, and is loading its shards. */
        WAKING,
        /** Its last attempt to lead, follow or store has just failed, as when its disk is full. */
        RESTING;

        /** Whether its shards are in memory, so that it can be asked about them. */
        public boolean isHot() {
            return this == CATCHING_UP || this == READY;
        }
    }

    /** For a replica that does not lead. */
    public GraphReport(
            Part part,
            State state,
            long logged,
            long credited,
            long durable,
            long memoryBytes,
            long diskBytes,
            long missingBytes,
            long work) {
        this(part, state, logged, credited, durable, memoryBytes, diskBytes, missingBytes, work, Lead.NONE);
    }

    public long applied() {
        return Math.min(logged, credited);
    }
}
