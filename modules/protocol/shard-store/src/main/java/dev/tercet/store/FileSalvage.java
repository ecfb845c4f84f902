package dev.tercet.store;

import static dev.tercet.graph.PageReader.PAGE_BYTES;

import dev.tercet.feed.Gap;
import dev.tercet.feed.Patch;
import dev.tercet.graph.DamagedFile;
import dev.tercet.graph.Salvage;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Scheduler;
import java.io.ByteArrayOutputStream;
import java.util.List;

/**
 * The last resort for a shard of which no replica has an intact file, nor the same bytes: writes the damaged file again
 * as a draft, with a {@link Salvage}. It reads all of the other replica's file, and the log between the two.
 */
final class FileSalvage {
    private interface Source {
        byte[] read(int firstPage, int count);
    }

    private final Replica replica;
    private final Stores node;
    private final Scheduler scheduler;
    private final StoredFile damaged;
    private final String donorNode;
    private final Inventory.File donor;

    FileSalvage(Replica replica, Stores node, StoredFile damaged, String donorNode, Inventory.File donor) {
        this.replica = replica;
        this.node = node;
        this.scheduler = node.platform.scheduler();
        this.damaged = damaged;
        this.donorNode = donorNode;
        this.donor = donor;
    }

    /** Returns when the draft is synced. Fails with CORRUPT if these two files can never be combined. */
    void run() {
        String path = replica.files.path(damaged.shard, damaged.epoch, ShardFolder.SALVAGE);
        int handle = scheduler.offload(() -> replica.pages.open(path));
        try {
            Draft draft = new Draft(replica.pages.file(handle));
            scheduler.offload(() -> draft.file.truncate(0));
            Source own = (first, count) -> replica.files.read(damaged, first, count);
            byte[] lastPage = own.read(damaged.pages - 1, 1);
            Salvage salvage = new Salvage(
                    replica.shape.identity(damaged.shard, damaged.epoch),
                    node.membership.state().datesKeptAt(damaged.epoch),
                    damaged.pages,
                    lastPage,
                    draft);
            read(salvage.survey(), own);
            if (salvage.needsDonor()) {
                addDonor(salvage);
            }
            DamagedFile merged = scheduler.offload(salvage::merge);
            read(merged, own);
            scheduler.offload(() -> {
                salvage.finish(merged);
                draft.finish();
            });
        } finally {
            scheduler.offload(() -> replica.pages.close(handle));
        }
        node.platform.counters().increment(Counter.SHARD_SALVAGES);
    }

    private void addDonor(Salvage salvage) {
        DamagedFile other = salvage.donor(
                replica.shape.identity(donor.shard(), donor.epoch()), donor.pages(), fetch(donor.pages() - 1, 1));
        read(other, this::fetch);
        salvage.requireCover(other);
        long through = Math.max(damaged.epoch, donor.epoch());
        for (long after = Math.min(damaged.epoch, donor.epoch()); after < through; ) {
            Gap rest = new Gap(after, through);
            Patch patch = replica.patch(rest);
            if (!patch.fits(rest)) {
                throw new TercetException(ErrorCode.NOT_READY, "no log within reach has the epochs after " + after);
            }
            scheduler.offload(() -> patch.chunk()
                    .items()
                    .forEach(
                            item -> ChangeCodec.decode(item.payload(), List.of(damaged.shard), node.tuning.looseEntries)
                                    .forEach(salvage::add)));
            after = patch.chunk().through();
        }
    }

    private void read(DamagedFile file, Source source) {
        for (int first = 0; first < file.dataPages(); first += node.tuning.copyPages) {
            byte[] pages = source.read(first, Math.min(node.tuning.copyPages, file.dataPages() - first));
            scheduler.offload(() -> file.read(pages));
        }
    }

    private byte[] fetch(int firstPage, int count) {
        ByteArrayOutputStream pages = new ByteArrayOutputStream(count * PAGE_BYTES);
        Calls.File file = new Calls.File(replica.shape.part(), donor.shard(), donor.epoch());
        node.fetch(donorNode, Calls.PAGES, new Calls.Range(file, firstPage, count), pages::writeBytes);
        return pages.toByteArray();
    }
}
