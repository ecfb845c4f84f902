package dev.tercet.store;

import dev.tercet.cluster.CopyThrottle;
import dev.tercet.cluster.Digest;
import dev.tercet.cluster.HostedParts;
import dev.tercet.cluster.Membership;
import dev.tercet.cluster.Spoilage;
import dev.tercet.cluster.TallyReport;
import dev.tercet.feed.Feeds;
import dev.tercet.feed.Patch;
import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.PageReader;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.StoreTuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A node's replicas of the graph, and what they share: its memory and the calls from other nodes. */
public final class Stores {

    private static final Pattern EPOCH_IN_NAME = Pattern.compile("/(?:\\d+-)?(\\d{1,18})(?:\\.[^/]*)?$");

    /** What lies directly in a replica's folder is a note about the replica, and names no subscriber. */
    private static final Pattern NOTE = Pattern.compile(HostedParts.GRAPHS + "/[^/]+/[^/]+");

    final Platform platform;
    final Membership membership;
    final Feeds feeds;
    final StoreTuning tuning;
    final MemoryShares memory;
    final Debt debt;
    final Spoilage spoilage;
    final SpillRoom spillRoom;
    final Permits rewrites;
    final Permits halvings;
    final Permits copies;
    /** Apart from the copies, which may be waiting for a narrow link. */
    final Permits takes;
    /** What the rewrites and spills that are under way may write in all. */
    long draftBytes;

    private final Map<Part, PartStore> stores = new LinkedHashMap<>();

    public Stores(Platform platform, Membership membership, Feeds feeds) {
        this.platform = platform;
        this.membership = membership;
        this.feeds = feeds;
        tuning = platform.tuning().store();
        memory = new MemoryShares(platform, this::tallyBytes, this::replicas);
        debt = new Debt(tuning.unsavedEntriesPerThread * platform.threads(), this::replicas);
        spoilage = new Spoilage(platform, membership.state());
        spillRoom = new SpillRoom(this, platform, this::replicas);
        rewrites = new Permits(platform.scheduler(), upkeepThreads());
        halvings = new Permits(platform.scheduler(), upkeepThreads());
        copies = new Permits(platform.scheduler(), tuning.concurrentCopies);
        takes = new Permits(platform.scheduler(), tuning.concurrentCopies);
        Network network = membership.network();
        network.serve(Calls.INVENTORY, part -> serve(part, Replica::inventory));
        network.serve(Calls.PATCH, this::patch);
        network.serve(Calls.PATCH_PIECE, this::patchPiece);
        network.serve(Calls.REWRITE, file -> serve(file.part(), replica -> rewrite(replica, file)));
        network.serve(Calls.COMPARE, other -> opened(other.part()).comparer.differsFrom(other));
        network.serve(Calls.COMPARE_DATES, other -> opened(other.part()).dates.differsFrom(other));
        network.serve(Digest.OF_GRAPH, ask -> opened(ask.part()).digests.at(ask.epoch()));
        network.serveStream(Calls.PAGES, this::sendPages);
        network.serveStream(Calls.LAYER, this::sendLayer);
    }

    /** How many rewrites may run at a time, and as many halvings. */
    int upkeepThreads() {
        return Math.max(1, platform.threads() / tuning.threadsPerRewrite);
    }

    private Patch patch(Calls.Epochs epochs) {
        return serve(epochs.part(), replica -> replica.log.patch(epochs.gap()).upTo(epochs.burstBytes()));
    }

    private PatchPiece patchPiece(PatchPiece.Ask ask) {
        Patch patch = patch(ask.epochs());
        return patch.chunk().bytes() <= tuning.patchPieceBytes
                ? new PatchPiece(patch, 0, 0)
                : platform.scheduler().offload(() -> PatchPiece.of(patch, ask.offset(), tuning.patchPieceBytes));
    }

    /** Does not wait. */
    public PartStore create(Part part, Scope scope, String folder) {
        PartStore store = new PartStore(this, PartShape.of(membership.state().record(), part, tuning), scope, folder);
        stores.values().removeIf(PartStore::isClosed);
        stores.put(part, store);
        return store;
    }

    /**
     * The epoch through which no graph on this node has anything of an erased number. Shard files, layers, change logs and
     * credits are all named after the epoch at which their content starts, whatever their suffix.
     */
    public long purgedThrough() {
        return platform.scheduler().offload(platform.disk()::paths).stream()
                .filter(path -> path.startsWith(HostedParts.GRAPHS + "/")
                        && !NOTE.matcher(path).matches())
                .map(EPOCH_IN_NAME::matcher)
                .mapToLong(name -> name.find() ? Long.parseLong(name.group(1)) : 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Fails with NOT_READY if the part is not running here. */
    public PartStore get(Part part) {
        PartStore store = stores.get(part);
        if (store == null || store.isClosed()) {
            throw notHere(part);
        }
        return store;
    }

    /** Passes on another replica's pages as they arrive, unchecked, at the rate that copies are allowed. */
    void fetch(String source, Rpc<Calls.Range, Calls.Pages> rpc, Calls.Range range, Consumer<byte[]> sink) {
        CopyThrottle throttle = membership.copyThrottle();
        for (int done = 0, count; done < range.count(); done += count) {
            CopyThrottle.Burst burst =
                    throttle.awaitBurst(throttle.siteOf(source), range.file().part());
            count = Math.clamp(burst.bytes() / PageReader.PAGE_BYTES, 1, range.count() - done);
            burst.add((long) count * PageReader.PAGE_BYTES);
            burst.end();
            fetchAtOnce(source, rpc, new Calls.Range(range.file(), range.firstPage() + done, count), sink);
        }
    }

    private void fetchAtOnce(
            String source, Rpc<Calls.Range, Calls.Pages> rpc, Calls.Range range, Consumer<byte[]> sink) {
        long beganMillis = platform.scheduler().monotonicMillis();
        long bytes = (long) range.count() * PageReader.PAGE_BYTES;
        try (Network.Inbound<Calls.Pages> in = membership.network().open(source, rpc, range)) {
            for (long received = 0; received < bytes; ) {
                byte[] pages = in.next(tuning.silenceMillis).bytes();
                sink.accept(pages);
                received += pages.length;
            }
        }
        membership.copyThrottle().pay(bytes, beganMillis);
    }

    Collection<Replica> replicas() {
        List<Replica> open = new ArrayList<>(stores.size());
        for (PartStore store : stores.values()) {
            Replica replica = store.opened();
            if (replica != null) {
                open.add(replica);
            }
        }
        return open;
    }

    private long tallyBytes() {
        long bytes = 0;
        for (TallyReport tally : membership
                .peers()
                .report(membership.state().self())
                .map(report -> report.tallies())
                .orElse(List.of())) {
            bytes += tally.memoryBytes();
        }
        return bytes;
    }

    /** Runs in the replica's scope, so that its files are not closed meanwhile. */
    private <T> T serve(Part part, Function<Replica, T> work) {
        Replica replica = opened(part);
        replica.requireUndisputed();
        return platform.scheduler().await(replica.scope.async(() -> work.apply(replica)));
    }

    private Replica opened(Part part) {
        Replica replica = get(part).opened();
        if (replica == null) {
            throw notHere(part);
        }
        return replica;
    }

    private static boolean rewrite(Replica replica, Calls.File wanted) {
        replica.noteRewriteAsked();
        LoadedShard loaded = replica.shards.find(wanted.shard());
        if (loaded == null || loaded.file.isDamaged || loaded.epoch < wanted.epoch()) {
            return false;
        }
        if (Math.max(loaded.file.epoch, loaded.frozenAt) < wanted.epoch()) {
            replica.shards.want(loaded);
        }
        return true;
    }

    private void sendPages(Calls.Range range, Consumer<Calls.Pages> out) {
        Calls.File name = range.file();
        for (int done = 0; done < range.count(); done += tuning.messagePages) {
            int first = range.firstPage() + done;
            int count = Math.min(tuning.messagePages, range.count() - done);
            out.accept(serve(name.part(), replica -> {
                StoredFile file = replica.files
                        .find(name.shard(), name.epoch())
                        .orElseThrow(() -> new TercetException(ErrorCode.TRIMMED, name + " has been replaced"));
                file.wantedUntilMillis = platform.scheduler().monotonicMillis() + tuning.lingerMillis;
                byte[] pages = replica.files.read(file, first, count);
                // A replica that is not whole is not scrubbed, so this may be the only way that it learns of damage.
                FileIdentity identity = replica.shape.identity(file.shard, file.epoch);
                for (int i = 0; i < count && first + i < file.pages && !file.isDamaged; i++) {
                    if (!identity.isIntact(first + i, DiskPages.page(pages, i))) {
                        replica.markDamaged(file, "a page fails its checksum");
                    }
                }
                return new Calls.Pages(pages);
            }));
        }
    }

    private void sendLayer(Calls.Range range, Consumer<Calls.Pages> out) {
        Calls.File name = range.file();
        byte[] pages = serve(
                name.part(),
                replica -> replica.layers.read(name.shard(), name.epoch(), range.firstPage(), range.count()));
        int messageBytes = tuning.messagePages * PageReader.PAGE_BYTES;
        for (int at = 0; at < pages.length; at += messageBytes) {
            out.accept(new Calls.Pages(Arrays.copyOfRange(pages, at, Math.min(pages.length, at + messageBytes))));
        }
    }

    private TercetException notHere(Part part) {
        return new TercetException(ErrorCode.NOT_READY, membership.state().self() + " has no graph of " + part);
    }
}
