package dev.tercet.graph;

import java.io.ByteArrayOutputStream;
import java.util.Optional;

/** Ages that a shard's first file lacks, and that a node reads from the change log into its delta. */
public final class FirstRenewals {
    private final Entries entries = new Entries();
    private final ByteArrayOutputStream ages = new ByteArrayOutputStream();

    /** Takes the entries in ascending order, each with its {@link Value} in the file and its true one. */
    public void add(long key, long neighbour, long before, long after) {
        if (Value.age(before) != Value.age(after)) {
            entries.add(key, neighbour);
            ages.write(Value.age(before));
            ages.write(Value.age(after));
        }
    }

    public Optional<Changes> after(FileIdentity file, Digest digest, long epoch) {
        return entries.size() == 0
                ? Optional.empty()
                : Optional.of(new Changes(
                        file.shard(),
                        HalfEpoch.arrivalsOf(epoch),
                        Changes.Cause.AGES,
                        file.duty(),
                        digest.checksum(),
                        entries,
                        ValueList.EMPTY,
                        ages.toByteArray()));
    }
}
