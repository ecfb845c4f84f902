package dev.tercet.store;

import static dev.tercet.graph.PageReader.PAGE_BYTES;

import dev.tercet.graph.FileIdentity;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Puts one shard file together as a draft, from all who have the same bytes. Each page comes from the first source
 * that has it intact: an earlier attempt, this node's own damaged file, and then the other replicas, nearest first.
 */
final class FileCopy {
    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private final Inventory.File target;
    private final FileIdentity identity;
    private final Optional<StoredFile> own;
    private final List<String> sources;

    FileCopy(Replica replica, Stores node, Inventory.File target, List<String> sources) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.target = target;
        this.identity = replica.shape.identity(target.shard(), target.epoch());
        this.own = Optional.of(replica.files.current(target.shard()))
                .filter(file -> file.isSource() && file.describe().matches(target));
        this.sources = new ArrayList<>(sources);
    }

    /**
     * Returns whether the draft is complete and synced. If not, a later copy goes on where this one stopped.
     *
     * @param progress is told how many bytes are left
     */
    boolean run(String suffix, LongConsumer progress) {
        String path = replica.files.path(target.shard(), target.epoch(), suffix);
        int handle = scheduler.offload(() -> replica.pages.open(path));
        try {
            Draft draft = new Draft(replica.pages.file(handle));
            for (int done = resume(handle); done < target.pages(); ) {
                progress.accept((long) (target.pages() - done) * PAGE_BYTES);
                Piece piece = new Piece(done, Math.min(node.tuning.copyPages, target.pages() - done));
                int gathered = piece.gather();
                scheduler.offload(() -> draft.write(piece.bytes, gathered * PAGE_BYTES));
                if (gathered < piece.count) {
                    return false;
                }
                done += gathered;
            }
            scheduler.offload(draft.file::sync);
        } finally {
            scheduler.offload(() -> replica.pages.close(handle));
        }
        return true;
    }

    /** Whether this node has the same file, with some damage. */
    boolean isRepair() {
        return own.isPresent();
    }

    /** Keeps the draft's pages up to the first that a crash has torn, and returns their number. */
    private int resume(int handle) {
        Disk.File draft = replica.pages.file(handle);
        int present = (int) Math.min(target.pages(), scheduler.offload(draft::size) / PAGE_BYTES);
        int intact = 0;
        while (intact < present) {
            Piece piece = new Piece(intact, Math.min(node.tuning.copyPages, present - intact));
            scheduler.offload(() -> piece.take(0, replica.pages.read(handle, piece.first, piece.count)));
            intact += piece.filled.nextClearBit(0);
            if (!piece.isFull()) {
                break;
            }
        }
        long intactBytes = (long) intact * PAGE_BYTES;
        scheduler.offload(() -> draft.truncate(intactBytes));
        return intact;
    }

    private final class Piece {
        final int first;
        final int count;
        final byte[] bytes;
        final BitSet filled = new BitSet();

        Piece(int first, int count) {
            this.first = first;
            this.count = count;
            this.bytes = new byte[count * PAGE_BYTES];
        }

        boolean isFull() {
            return filled.cardinality() == count;
        }

        /** Returns how many pages it has before the first that nobody could give. */
        int gather() {
            own.flatMap(file -> replica.files.find(file.shard, file.epoch)).ifPresent(file -> {
                byte[] pages = replica.files.read(file, first, count);
                scheduler.offload(() -> take(0, pages));
            });
            for (String source : List.copyOf(sources)) {
                try {
                    fetch(source);
                } catch (TercetException unavailable) {
                    sources.remove(source);
                }
            }
            return filled.nextClearBit(0);
        }

        /** Asks for each run of pages that is still missing. */
        private void fetch(String source) {
            for (int from = filled.nextClearBit(0), to; from < count; from = filled.nextClearBit(to)) {
                to = filled.nextSetBit(from) < 0 ? count : filled.nextSetBit(from);
                Calls.File file = new Calls.File(replica.shape.part(), target.shard(), target.epoch());
                int[] at = {from};
                node.fetch(source, Calls.PAGES, new Calls.Range(file, first + from, to - from), pages -> {
                    take(at[0], pages);
                    at[0] += pages.length / PAGE_BYTES;
                });
            }
        }

        /** Keeps the pages that are intact. */
        void take(int at, byte[] pages) {
            for (int i = 0; i < pages.length / PAGE_BYTES; i++) {
                if (identity.isIntact(first + at + i, DiskPages.page(pages, i))) {
                    System.arraycopy(pages, i * PAGE_BYTES, bytes, (at + i) * PAGE_BYTES, PAGE_BYTES);
                    filled.set(at + i);
                }
            }
        }
    }
}
