package dev.tercet.store;

import dev.tercet.graph.Changes;
import dev.tercet.model.TercetException;

/** A shard's content is not what a record of changes expects, although every checksum of their bytes was right. */
final class Mismatch extends RuntimeException {
    final int shard;

    Mismatch(int shard, TercetException cause) {
        super(cause.getMessage(), cause);
        this.shard = shard;
    }

    static void guard(Changes changes, Runnable applyOrUndo) {
        try {
            applyOrUndo.run();
        } catch (TercetException e) {
            throw new Mismatch(changes.shard(), e);
        }
    }
}
