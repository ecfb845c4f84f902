package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Part;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One replica of a tally.
 *
 * @param applied it can answer through this epoch
 * @param durable it would restart from this epoch
 * @param stuck neither the graphs nor another replica have what it needs next
 * @param fingerprints four bytes for each of the last few epochs through {@code applied}. The first two are made from
 *     the whole graph's counts, which all tallies share, and the others from all the changes to this part so far.
 * @param follows it takes its entries from the other replica at its site, and so trails that a little
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record TallyReport(
        Part part, long applied, long durable, boolean stuck, long memoryBytes, byte[] fingerprints, boolean follows) {
    /** Replicas that are further apart than this are not compared until the slower one has caught up. */
    public static final int COMPARED_EPOCHS = 24;

    /** For a replica that does not follow. */
    public TallyReport(Part part, long applied, long durable, boolean stuck, long memoryBytes, byte[] fingerprints) {
        this(part, applied, durable, stuck, memoryBytes, fingerprints, false);
    }

    /** Both hashes must depend on the epoch, so that a collision at one epoch does not repeat at the next. */
    public static int fingerprint(long globalHash, long partHash) {
        return (int) globalHash << Short.SIZE | (char) partHash;
    }

    /** An error stays in running totals, so it is enough to compare the newest epoch that both have. */
    public boolean disagreesWith(TallyReport other) {
        long epoch = Math.min(applied, other.applied);
        if (!covers(epoch) || !other.covers(epoch)) {
            return false;
        }
        int difference = fingerprintAt(epoch) ^ other.fingerprintAt(epoch);
        return (part.equals(other.part) ? difference : difference >>> Short.SIZE) != 0;
    }

    /** The newest epoch at which the two are known to be the same, or 0. */
    public long agreedThrough(TallyReport other) {
        long epoch = Math.min(applied, other.applied);
        return covers(epoch) && other.covers(epoch) && !disagreesWith(other) ? epoch : 0;
    }

    /** The same, with only the fingerprints from that epoch on, and at least the newest. */
    TallyReport since(long epoch) {
        int kept = (int) Math.min(fingerprints.length, Integer.BYTES * Math.max(1, applied - epoch + 1));
        return new TallyReport(
                part,
                applied,
                durable,
                stuck,
                memoryBytes,
                Arrays.copyOfRange(fingerprints, fingerprints.length - kept, fingerprints.length),
                follows);
    }

    private boolean covers(long epoch) {
        return applied - epoch < fingerprints.length / Integer.BYTES;
    }

    private int fingerprintAt(long epoch) {
        return ByteBuffer.wrap(fingerprints).getInt(fingerprints.length - Integer.BYTES * (int) (applied - epoch + 1));
    }
}
