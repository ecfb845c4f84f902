package dev.tercet.store;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.feed.Gap;
import dev.tercet.feed.Patch;
import dev.tercet.graph.DateSample;
import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;

/** The calls between replicas of a graph. New epochs travel as a feed instead. */
final class Calls {
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Epochs(Part part, Gap gap, long burstBytes) {}

    /** The shard's file at the end of the epoch. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record File(Part part, int shard, long epoch) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Range(File file, int firstPage, int count) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Pages(byte[] bytes) {}

    /** Of all the part's entries at the end of the epoch. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Checksum(Part part, long epoch, long checksum) {}

    /** The reply says whether the receiver's differs. */
    static final Rpc<Checksum, Boolean> COMPARE = new Rpc<>("store.compare", Checksum.class, Boolean.class);

    /** The same for a {@link DateSample}. */
    static final Rpc<Checksum, Boolean> COMPARE_DATES = new Rpc<>("store.compare-dates", Checksum.class, Boolean.class);
    /** From this format on, every node knows that call and {@link #PATCH_PIECE}. */
    static final int NEWER_CALLS_FORMAT = 10;

    static final Rpc<Part, Inventory> INVENTORY = new Rpc<>("store.inventory", Part.class, Inventory.class);

    static final Rpc<Epochs, Patch> PATCH = new Rpc<>("store.patch", Epochs.class, Patch.class);
    static final Rpc<PatchPiece.Ask, PatchPiece> PATCH_PIECE =
            new Rpc<>("store.patch-piece", PatchPiece.Ask.class, PatchPiece.class);

    /** A stream of pages as they are on the disk. The receiver checks them. */
    static final Rpc<Range, Pages> PAGES = new Rpc<>("store.pages", Range.class, Pages.class);

    /** The same for the saved layer of that epoch. */
    static final Rpc<Range, Pages> LAYER = new Rpc<>("store.layer", Range.class, Pages.class);

    /** Asks for a file of that epoch or a later one. The reply says whether one will be written. */
    static final Rpc<File, Boolean> REWRITE = new Rpc<>("store.rewrite", File.class, Boolean.class);

    private Calls() {}
}
