package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Disk;
import dev.tercet.platform.FolderCheck;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Wire;
import dev.tercet.platform.tuning.Tuning;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Keeps this node out of a registry that has forgotten something that the node has seen, as it has when most voters are
 * put back from copies. T would go backward there, and epochs would get a second content.
 *
 * <p>Each node has a document in the registry, which lists its last starts. It writes the document again and again, and
 * then notes the version on its own disk. Nobody else writes it, so the evidence lasts however long the other nodes run
 * on the older registry.
 */
public final class Witness {
    static final String PATH = "witness";

    /** A folder from before so many starts is taken for an old one unchecked. */
    private static final int STARTS_KEPT = 16;

    /**
     * @param boot the version that it gave the document
     * @param token tells it from a start in another past, which may have had the same number. Its lower half is a
     *     hash of the node's address, except from a release of format 9.
     */
    record Start(int boot, long token) {
        static Start at(Topology.Node node, int boot, long random) {
            return new Start(
                    boot,
                    random << Integer.SIZE
                            | Integer.toUnsignedLong(Replacement.addressOf(node).hashCode()));
        }

        boolean wasAt(Topology.Node node) {
            return (int) token == Replacement.addressOf(node).hashCode();
        }
    }

    private final Platform platform;
    private final Topology.Node self;
    private final String name;
    private final int boot;
    private Registry.Document seen;

    private Witness(Platform platform, Topology.Node self, Registry.Document seen) {
        this.platform = platform;
        this.self = self;
        this.name = self.name();
        this.boot = seen.version();
        this.seen = seen;
    }

    /**
     * The same check as a node makes when it joins, for its voter and bookie, which start before that. It fails with
     * CONFLICT or NO_QUORUM. Another cluster's folder passes, and is refused when the node joins.
     *
     * @param unlabelled is read at once
     * @param timer is done after so many milliseconds
     */
    public static Function<Registry, CompletableFuture<?>> checkFor(
            Topology.Node self, Disk unlabelled, Scheduler scheduler, LongFunction<CompletableFuture<?>> timer) {
        String name = self.name();
        Optional<Owner> owner = FolderCheck.ownerOf(unlabelled, name);
        Optional<Registry.Document> stored = load(name, unlabelled, scheduler);
        return registry -> {
            CompletableFuture<Registry.Document> own = registry.read(key(name));
            return registry.read(ClusterRecord.KEY).thenCompose(record -> {
                if (record.version() == Registry.ABSENT
                        || owner.filter(known -> !known.equals(ownerIn(record, name)))
                                .isPresent()) {
                    return CompletableFuture.completedFuture(null);
                }
                return own.thenCompose(found -> stored.map(seen -> compare(registry, name, seen, found, true))
                        .orElse(CompletableFuture.completedFuture(true))
                        .thenCompose(_ ->
                                new Replacement(self).requireNone(recordIn(record), stored, found, registry, timer)));
            });
        };
    }

    /** How often a running node writes its document. */
    static long everyMillis(Tuning tuning, ClusterRecord record) {
        return Math.max(
                tuning.engine().witnessMillis,
                tuning.engine().witnessMillisPerNode
                        * record.topology().nodeNames().size());
    }

    static ClusterRecord recordIn(Registry.Document record) {
        Upgrade.requireReadable(record.bytes());
        return Json.read(record.bytes(), ClusterRecord.class);
    }

    /** The number of the last start that the node's files have seen. */
    public static Optional<Integer> lastBoot(String name, Disk unlabelled, Scheduler scheduler) {
        return load(name, unlabelled, scheduler).map(seen -> startsIn(seen).getLast().boot);
    }

    private static Optional<Registry.Document> load(String name, Disk unlabelled, Scheduler scheduler) {
        return FolderCheck.ownerOf(unlabelled, name)
                .flatMap(owner -> load(new LabelledDisk(unlabelled, scheduler, new Counters(), owner)));
    }

    private static Owner ownerIn(Registry.Document record, String name) {
        return Founding.owner(recordIn(record), name);
    }

    static String key(String name) {
        return "boot-" + name;
    }

    /** Fails with CONFLICT if the node's disk is ahead of its document. */
    static void check(Platform platform, String name, Registry.Document own) {
        Scheduler scheduler = platform.scheduler();
        scheduler
                .offload(() -> load(platform.disk()))
                .ifPresent(stored -> scheduler.await(compare(platform.registry(), name, stored, own, true)));
    }

    /** Adds this start to the node's document. */
    static Witness begin(Platform platform, Topology.Node self, Registry.Document own) {
        String name = self.name();
        Start start =
                Start.at(self, own.version() + 1, platform.scheduler().random().nextLong());
        List<Start> all = startsIn(own);
        all.add(start);
        List<Start> kept = all.subList(Math.max(0, all.size() - STARTS_KEPT), all.size());
        // The document has its full size from the first start on. A free place has a negative number.
        ByteBuffer starts = ByteBuffer.allocate(STARTS_KEPT * (Integer.BYTES + Long.BYTES));
        Arrays.fill(starts.array(), (byte) -1);
        kept.forEach(each -> starts.putInt(each.boot).putLong(each.token));
        if (!platform.scheduler().await(platform.registry().write(key(name), starts.array(), own.version()))) {
            throw new TercetException(ErrorCode.NOT_READY, "an earlier start of this node was still being recorded");
        }
        return new Witness(platform, self, new Registry.Document(start.boot, starts.array()));
    }

    /** Higher than at any earlier start of this node. */
    int boot() {
        return boot;
    }

    /**
     * Halts the node if the registry goes back while it runs. It does so too once it has been replaced.
     *
     * @param hasQuorum is told after each attempt whether the registry has answered
     */
    void run(long everyMillis, Consumer<Boolean> hasQuorum) {
        Scheduler scheduler = platform.scheduler();
        while (true) {
            save();
            scheduler.sleep(everyMillis);
            Registry.Document own = advance(hasQuorum);
            hasQuorum.accept(true);
            try {
                scheduler.await(compare(platform.registry(), name, seen, own, false));
            } catch (TercetException rolledBack) {
                throw scheduler.halt(String.valueOf(rolledBack.getMessage()));
            }
            if (!Arrays.equals(own.bytes(), seen.bytes())) {
                new Replacement(self).haltOnceUnlisted(platform, everyMillis);
            }
            seen = own;
        }
    }

    /** Waits for a quorum, and returns the document as it then is. */
    private Registry.Document advance(Consumer<Boolean> hasQuorum) {
        Scheduler scheduler = platform.scheduler();
        while (true) {
            try {
                return scheduler.await(platform.registry().write(key(name), seen.bytes(), seen.version()))
                        ? new Registry.Document(seen.version() + 1, seen.bytes())
                        : scheduler.await(platform.registry().read(key(name)));
            } catch (TercetException noQuorum) {
                hasQuorum.accept(false);
                scheduler.sleep(platform.tuning().deadlines().pollMillis);
            }
        }
    }

    /**
     * Fails with CONFLICT unless the registry remembers what the node has seen.
     *
     * @param isSameCluster whether the registry has just been found to be that of this node's cluster
     */
    private static CompletableFuture<Boolean> compare(
            Registry registry, String name, Registry.Document seen, Registry.Document own, boolean isSameCluster) {
        List<Start> mine = startsIn(seen);
        List<Start> listed = startsIn(own);
        Start last = mine.getLast();
        if (listed.contains(last)
                ? seen.version() <= lastVersionOf(last, own)
                : listed.size() == STARTS_KEPT && last.boot < listed.getFirst().boot) {
            return CompletableFuture.completedFuture(true);
        }
        boolean isRegistrysFault = isCutShort(own, seen, isSameCluster);
        String why =
                "the registry has been rolled back, and has forgotten what this node has seen. " + RollbackAlarm.REMEDY
                        + (isRegistrysFault
                                ? ""
                                : ". Only if the other nodes do start has this one run on the older registry: start it on an empty folder");
        return (isRegistrysFault ? RollbackAlarm.raise(registry, name) : CompletableFuture.completedFuture(true))
                .handle((_, _) -> {
                    throw new TercetException(ErrorCode.CONFLICT, why);
                });
    }

    /** Where two pasts part, the one that was cut short has come from a copy. */
    private static boolean isCutShort(Registry.Document own, Registry.Document seen, boolean isSameCluster) {
        List<Start> mine = startsIn(seen);
        for (Start shared : startsIn(own).reversed()) {
            if (mine.contains(shared)) {
                // The second case is a copy that was taken while the node was down.
                return lastVersionOf(shared, seen) > lastVersionOf(shared, own)
                        || lastVersionOf(shared, seen) == own.version();
            }
        }
        return isSameCluster && own.version() < mine.getFirst().boot;
    }

    private static int lastVersionOf(Start start, Registry.Document document) {
        List<Start> starts = startsIn(document);
        int next = starts.indexOf(start) + 1;
        return next < starts.size() ? starts.get(next).boot - 1 : document.version();
    }

    static List<Start> startsIn(Registry.Document own) {
        List<Start> starts = new ArrayList<>();
        for (ByteBuffer bytes = ByteBuffer.wrap(own.bytes()); bytes.hasRemaining(); ) {
            starts.add(new Start(bytes.getInt(), bytes.getLong()));
        }
        starts.removeIf(start -> start.boot < 0);
        return starts;
    }

    private void save() {
        byte[] body = Wire.encode(seen);
        byte[] bytes = ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(Crc.of(body))
                .put(body)
                .array();
        try {
            platform.scheduler().offload(() -> platform.disk().replace(PATH, bytes));
        } catch (TercetException diskFull) {
            // The older note stays true.
        }
    }

    /** Empty if the file is missing or damaged. The other nodes have theirs. */
    private static Optional<Registry.Document> load(Disk disk) {
        byte[] bytes = disk.list("").contains(PATH) ? disk.readAll(PATH) : new byte[0];
        byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
        return body.length > 0 && ByteBuffer.wrap(bytes).getInt() == Crc.of(body)
                ? Optional.of(Wire.decode(body, Registry.Document.class))
                : Optional.empty();
    }
}
