package dev.tercet.bookkeeper;

import dev.tercet.model.Crc;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What a voter's files must hold. ZooKeeper keeps no such record, so it cannot tell a missing snapshot or a truncated
 * log from one that was never written. It has no checksum on its two epochs either.
 *
 * <pre>
 * snapshot's zxid: 8 | last logged zxid: 8 | transactions: 8 | current epoch: 8 | accepted epoch: 8 | CRC-32C: 4
 * </pre>
 *
 * @param transactions how many of those in the log come after the snapshot, up to and including the last logged one
 */
record VoterManifest(long snapshotZxid, long loggedZxid, long transactions, long currentEpoch, long acceptedEpoch) {
    static final String FILE = "manifest";
    static final VoterManifest EMPTY = new VoterManifest(0, 0, 0, 0, 0);

    private static final int FIELD_BYTES = 5 * Long.BYTES;

    VoterManifest withFiles(long snapshot, long logged, long count) {
        return new VoterManifest(snapshot, logged, count, currentEpoch, acceptedEpoch);
    }

    VoterManifest withEpochs(long current, long accepted) {
        return new VoterManifest(snapshotZxid, loggedZxid, transactions, current, accepted);
    }

    byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(FIELD_BYTES + Integer.BYTES);
        buffer.putLong(snapshotZxid).putLong(loggedZxid).putLong(transactions);
        buffer.putLong(currentEpoch).putLong(acceptedEpoch);
        return buffer.putInt(Crc.of(buffer.array(), 0, FIELD_BYTES)).array();
    }

    /** Empty if the bytes are damaged. */
    static Optional<VoterManifest> decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (bytes.length != FIELD_BYTES + Integer.BYTES
                || buffer.getInt(FIELD_BYTES) != Crc.of(bytes, 0, FIELD_BYTES)) {
            return Optional.empty();
        }
        return Optional.of(new VoterManifest(
                buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong()));
    }
}
