package dev.tercet.engine;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Disk;
import dev.tercet.platform.FolderCheck;
import dev.tercet.platform.LabelledDisk;
import dev.tercet.platform.Owner;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
     * @param token tells it from a start in another past, which may have had the same number
     */
    record Start(int boot, long token) {}

    record Seen(Start start, int version) {}

    private final Platform platform;
    private final String name;
    private final byte[] starts;
    private Seen seen;

    private Witness(Platform platform, String name, byte[] starts, Seen seen) {
        this.platform = platform;
        this.name = name;
        this.starts = starts;
        this.seen = seen;
    }

    /**
     * The same check as a node makes when it joins, for its voter and bookie, which start before that. It fails with
     * CONFLICT or NO_QUORUM. Another cluster's folder passes, and is refused when the node joins.
     *
     * @param unlabelled is read at once
     */
    public static Function<Registry, CompletableFuture<?>> checkFor(String name, Disk unlabelled, Scheduler scheduler) {
        Optional<Owner> owner = FolderCheck.ownerOf(unlabelled, name);
        Seen stored = owner.map(known -> load(new LabelledDisk(unlabelled, scheduler, new Counters(), known)))
                .orElse(null);
        return registry -> stored == null
                ? CompletableFuture.completedFuture(true)
                : registry.read(ClusterRecord.KEY).thenAcceptBoth(registry.read(key(name)), (record, own) -> {
                    if (record.version() != Registry.ABSENT && owner.equals(Optional.of(ownerIn(record, name)))) {
                        objection(stored, own).ifPresent(Witness::refuse);
                    }
                });
    }

    private static Owner ownerIn(Registry.Document record, String name) {
        Upgrade.requireReadable(record.bytes());
        return Founding.owner(Json.read(record.bytes(), ClusterRecord.class), name);
    }

    static String key(String name) {
        return "boot-" + name;
    }

    /** Fails with CONFLICT if the node's disk is ahead of its document. */
    static void check(Platform platform, Registry.Document own) {
        platform.scheduler()
                .offload(() -> Optional.ofNullable(load(platform.disk())))
                .flatMap(stored -> objection(stored, own))
                .ifPresent(Witness::refuse);
    }

    /** Adds this start to the node's document. */
    static Witness begin(Platform platform, String name, Registry.Document own) {
        Start start = new Start(own.version() + 1, platform.scheduler().random().nextLong());
        List<Start> all = startsIn(own);
        all.add(start);
        List<Start> kept = all.subList(Math.max(0, all.size() - STARTS_KEPT), all.size());
        ByteBuffer starts = ByteBuffer.allocate(kept.size() * (Integer.BYTES + Long.BYTES));
        kept.forEach(each -> starts.putInt(each.boot).putLong(each.token));
        if (!platform.scheduler().await(platform.registry().write(key(name), starts.array(), own.version()))) {
            throw new TercetException(ErrorCode.NOT_READY, "an earlier start of this node was still being recorded");
        }
        return new Witness(platform, name, starts.array(), new Seen(start, start.boot));
    }

    /** Higher than at any earlier start of this node. */
    int boot() {
        return seen.start.boot;
    }

    /** Halts the node if the registry goes back while it runs. Returns if another process has started under its name. */
    void run(long everyMillis) {
        Scheduler scheduler = platform.scheduler();
        while (true) {
            save();
            scheduler.sleep(everyMillis);
            Registry.Document own = advance();
            objection(seen, own).ifPresent(why -> {
                throw scheduler.halt(why);
            });
            if (!Arrays.equals(own.bytes(), starts)) {
                return;
            }
            seen = new Seen(seen.start, own.version());
        }
    }

    /** Waits for a quorum, and returns the document as it then is. */
    private Registry.Document advance() {
        Scheduler scheduler = platform.scheduler();
        while (true) {
            try {
                return scheduler.await(platform.registry().write(key(name), starts, seen.version))
                        ? new Registry.Document(seen.version + 1, starts)
                        : scheduler.await(platform.registry().read(key(name)));
            } catch (TercetException noQuorum) {
                scheduler.sleep(platform.tuning().deadlines().pollMillis);
            }
        }
    }

    private static Optional<String> objection(Seen seen, Registry.Document own) {
        List<Start> starts = startsIn(own);
        int index = starts.indexOf(seen.start);
        boolean isRemembered = index < 0
                ? starts.size() == STARTS_KEPT && seen.start.boot < starts.getFirst().boot
                : seen.version <= (index + 1 < starts.size() ? starts.get(index + 1).boot - 1 : own.version());
        return isRemembered
                ? Optional.empty()
                : Optional.of("the registry has been rolled back, and has forgotten what this node has seen. Stop every"
                        + " node, and put the voters' newest disks back, or else restore a backup. If they are back"
                        + " already, this node has run on the older registry: start it on an empty folder");
    }

    private static void refuse(String why) {
        throw new TercetException(ErrorCode.CONFLICT, why);
    }

    private static List<Start> startsIn(Registry.Document own) {
        List<Start> starts = new ArrayList<>();
        for (ByteBuffer bytes = ByteBuffer.wrap(own.bytes()); bytes.hasRemaining(); ) {
            starts.add(new Start(bytes.getInt(), bytes.getLong()));
        }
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

    /** Null if the file is missing or damaged. The other nodes have theirs. */
    private static @Nullable Seen load(Disk disk) {
        byte[] bytes = disk.list("").contains(PATH) ? disk.readAll(PATH) : new byte[0];
        byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
        return body.length > 0 && ByteBuffer.wrap(bytes).getInt() == Crc.of(body)
                ? Wire.decode(body, Seen.class)
                : null;
    }
}
