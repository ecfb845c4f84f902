package dev.tercet.store;

import java.util.Collection;
import java.util.function.Supplier;

/** Bounds what a node's loaded shards would have to replay after a restart, by having their layers saved. */
final class Debt {
    private final long mostChanges;
    private final Supplier<Collection<Replica>> replicas;

    Debt(long mostChanges, Supplier<Collection<Replica>> replicas) {
        this.mostChanges = mostChanges;
        this.replicas = replicas;
    }

    /** If there are too many unsaved changes, asks for the layer of the shard with the most. Does not wait. */
    void limit() {
        long changes = 0;
        Replica owner = null;
        LoadedShard most = null;
        for (Replica replica : replicas.get()) {
            for (LoadedShard loaded : replica.shards.all()) {
                if (!loaded.wantsSaving && loaded.canBePacked()) {
                    changes += loaded.unsavedEntries();
                    if (most == null || loaded.unsavedEntries() > most.unsavedEntries()) {
                        owner = replica;
                        most = loaded;
                    }
                }
            }
        }
        if (owner != null && most != null && changes > mostChanges) {
            owner.shards.wantSaved(most);
        }
    }
}
