package dev.tercet.log;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Signal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences a ledger that was left open, and finds where it ends. Each bookie is asked by a task of its own, so one that
 * is dead costs nothing when another can settle the matter.
 *
 * <p>The end is the first entry that no bookie has shown and that cannot have been confirmed, because:
 *
 * <ul>
 *   <li>a fenced bookie never had it, and now never will; or
 *   <li>every bookie has restarted and lacks it, or is gone for good, so there is nobody left to ask; or
 *   <li>a node is down and an operator is removing it, and the others have restarted and lack it, and they have all that
 *       the {@link Bookmark} names. Otherwise two of three are not enough, since both their disks may be old.
 * </ul>
 *
 * <p>A restarted bookie's word counts only while its copy shows no <i>damage</i>: it has the last entry that is known to be
 * confirmed, and none after the one that it lacks. If no such bookie is left, later entries are found, and the missing one
 * was confirmed or fails its checksum somewhere, it is a <i>hole</i>. The log then goes on after it, and whoever reads it is told that a record is lost.
 *
 * <p>If none of them has anything of the ledger, or the entry that the bookmark names, it has {@linkplain #hasVanished vanished}, and its end is unknown.
 */
final class Tail {
    private static final Logger LOG = LoggerFactory.getLogger(Tail.class);
    private static final int READ_AHEAD = 48;

    private final Platform platform;
    private final Scheduler scheduler;
    private final long retryMillis;
    private final Bookies bookies;
    private final Segment segment;
    private final long bookmarked;
    private final boolean wasBegun;
    private final Signal learned;
    private final long beganMillis;
    private final TreeMap<Long, Entry> found = new TreeMap<>();
    private final Map<String, Map<Long, Ledgers.Presence>> missing = new TreeMap<>();
    private final Set<String> lost = new TreeSet<>();
    /** A bookie answers before gossip says that its node is up. One that has begun to is heard out. */
    private final Set<String> fenced = new TreeSet<>();

    private final Set<String> reading = new TreeSet<>();
    private final Map<String, Check> checked = new TreeMap<>();
    private final Set<Long> failedChecksums = new TreeSet<>();
    private final Set<String> damaged = new TreeSet<>();
    /** An entry that the old writer is known to have seen confirmed, or the one after a hole. */
    private long hint = -1;

    private long afterHole = -1;
    /** The first entry, from the hint on, that no bookie has shown yet. */
    private long gap;

    // These keep what was known when the end was settled, since late answers go on arriving.
    private boolean isInDoubt;
    private boolean isEndUnknown;
    private List<String> spoilt = List.of();

    /** What a copy is checked for damage against. */
    private record Check(long confirmed, long gap) {}

    /**
     * Works until the scope is closed.
     *
     * @param wasBegun whether all its bookies are known to have had its first entry
     */
    Tail(Platform platform, Scope scope, Bookies bookies, Segment segment, Bookmark bookmark, boolean wasBegun) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.retryMillis = platform.tuning().deadlines().retryMillis;
        this.bookies = bookies;
        this.segment = segment;
        this.bookmarked = bookmark.entryIn(segment);
        this.wasBegun = wasBegun;
        this.beganMillis = scheduler.monotonicMillis();
        this.learned = new Signal(scheduler);
        for (String node : segment.nodes()) {
            scope.spawn("log-fence", () -> fenceAndRead(node));
        }
    }

    /**
     * @param confirmed the part of the ledger that all its bookies have taken, or that ends with a hole
     * @param rest the entries after it, which may have one copy only
     */
    record End(Segment confirmed, List<Entry> rest) {
        long mark() {
            return rest.isEmpty() ? confirmed.mark() : rest.getLast().mark();
        }
    }

    /**
     * Waits for as long as it takes. Returns null if the writer never used the ledger, or it has vanished.
     *
     * @param waitingFor is told, again and again, which absent nodes the wait cannot end without
     */
    @Nullable
    End awaitEnd(Consumer<List<String>> waitingFor) {
        for (int tries = 1;
                !learned.await(() -> !isAtHole() && (hasEnded() || hasLostItsEnd()), retryMillis);
                tries++) {
            if (tries == platform.tuning().log().takeoverWarningMillis / retryMillis) {
                LOG.warn(
                        "Only {} know where ledger {} ends; its lane waits until they are running",
                        segment.nodes(),
                        segment.ledger());
            }
            segment.nodes().stream().filter(bookies::isLostForGood).forEach(lost::add);
            passHole();
            waitingFor.accept(neededNodes());
        }
        waitingFor.accept(List.of());
        isInDoubt = gap == hint || lacking(Ledgers.Presence.ABSENT).isEmpty();
        isEndUnknown = gap == hint
                || gap <= bookmarked
                || lacking(Ledgers.Presence.UNSURE).isEmpty()
                || (wasBegun && gap == 0)
                || seemsLost();
        spoilt = segment.nodes().stream()
                .filter(node -> isInDoubt && (damaged.contains(node) || !isHeard(node)))
                .toList();
        if (gap == hint || gap <= openingId()) {
            return null;
        }
        long last = Math.max(hint, openingId());
        Entry entry = Objects.requireNonNull(found.get(last));
        if (last == afterHole && last - 1 > openingId()) {
            // That entry too may have one copy only.
            return new End(
                    segment.endedAt(last - 1, entry.mark(), entry.offsetBytes() - entry.encoded().length),
                    List.copyOf(found.subMap(last, gap).values()));
        }
        return new End(
                segment.through(last, entry),
                List.copyOf(found.subMap(last + 1, gap).values()));
    }

    /** Whether a bookie that has kept running soon shows where the ledger's records end. */
    boolean isVouchedForPromptly() {
        return learned.await(
                () -> gap > Math.max(Math.max(hint, openingId()), bookmarked)
                        && !lacking(Ledgers.Presence.ABSENT).isEmpty(),
                platform.tuning().deadlines().pollMillis);
    }

    Segment segment() {
        return segment;
    }

    /** The segment through the last entry that has been found so far, if there is one after its opening. */
    Optional<Segment> soFar() {
        return Optional.ofNullable(found.get(gap - 1))
                .filter(entry -> !entry.isOpening())
                .map(entry -> segment.through(gap - 1, entry));
    }

    /** Empty until a bookie has shown that the ledger was used. */
    Optional<Entry> opening() {
        return Optional.ofNullable(found.get(openingId())).filter(entry -> !entry.isReservation());
    }

    /** Whether {@link #awaitEnd} has returned although no bookie could vouch for the end. */
    boolean isInDoubt() {
        return isInDoubt;
    }

    /** Whether it has returned without having seen anything of the ledger, or anything of its end. */
    boolean hasVanished() {
        return isInDoubt && isEndUnknown;
    }

    /** If it has returned in doubt, the nodes whose copies were empty, old, damaged or given up. */
    List<String> spoiltCopies() {
        return spoilt;
    }

    /** Only for a ledger that was used. */
    Entry awaitOpening() {
        learned.await(() -> found.containsKey(openingId()));
        return Objects.requireNonNull(found.get(openingId()));
    }

    private long openingId() {
        Entry first = found.get(0L);
        Entry second = found.get(1L);
        return (first != null && first.isReservation()) || (second != null && second.isOpening()) ? 1 : 0;
    }

    /** An entry that all bookies have lost must not hide where the ledger ends. Only its readers wait for it. */
    private void passHole() {
        if (isAtHole()) {
            afterHole = found.higherKey(gap);
            hint = afterHole;
            advance();
        }
    }

    /** Without its opening, nothing says that an unconfirmed ledger belongs to the log. */
    private boolean isAtHole() {
        return (gap > openingId() || gap == hint) && areAllHeard() && seemsLost();
    }

    /** An entry that left no trace may never have arrived, although a later one did. */
    private boolean seemsLost() {
        return found.higherKey(gap) != null
                && (gap <= dueCheck().confirmed || failedChecksums.contains(gap))
                && !isDenied();
    }

    /** Whether a copy that shows no damage lacks the first entry that nobody has shown, so that it was never confirmed. */
    private boolean isDenied() {
        return gap > hint
                && (!lacking(Ledgers.Presence.ABSENT).isEmpty()
                        || segment.nodes().stream().anyMatch(node -> isHeard(node) && !damaged.contains(node)));
    }

    /** The nodes that are down, once no running bookie has anything left to say. Until then, those that cannot be asked. */
    private List<String> neededNodes() {
        List<String> silent = silentNodes();
        return silent.stream().allMatch(bookies::isDown)
                ? silent
                : silent.stream().filter(bookies::isRelayed).toList();
    }

    private boolean hasEnded() {
        return gap > hint && (!lacking(Ledgers.Presence.ABSENT).isEmpty() || areAllHeard());
    }

    private boolean areAllHeard() {
        List<String> silent = silentNodes();
        return silent.isEmpty() || (gap > hint && lacksOnlyRemovedNodes(silent));
    }

    /** A removal ends only once the lanes have moved, so a dead node is given up for it, unless the others are known to have lost entries. */
    private boolean lacksOnlyRemovedNodes(List<String> silent) {
        List<String> unsure = lacking(Ledgers.Presence.UNSURE);
        return silent.stream()
                        .allMatch(node -> bookies.isDown(node) && bookies.isLeaving(node) && !fenced.contains(node))
                && gap > bookmarked
                && !unsure.stream().allMatch(node -> missingAt(node).containsKey(0L))
                && scheduler.monotonicMillis() - beganMillis
                        >= platform.tuning().deadlines().lateMillis;
    }

    /** No bookie has the last entry that is known to have been confirmed, or any after it. */
    private boolean hasLostItsEnd() {
        return gap == hint && silentNodes().isEmpty() && reading.isEmpty() && found.higherKey(hint) == null;
    }

    /** The nodes that have given this answer about the first entry that nobody has shown. */
    private List<String> lacking(Ledgers.Presence answer) {
        return segment.nodes().stream()
                .filter(node -> missingAt(node).get(gap) == answer)
                .toList();
    }

    /** Those that have not answered about it, and still may. */
    private List<String> silentNodes() {
        return segment.nodes().stream()
                .filter(node -> !isHeard(node) && !lost.contains(node))
                .toList();
    }

    private boolean isHeard(String node) {
        return missingAt(node).get(gap) == Ledgers.Presence.ABSENT || dueCheck().equals(checked.get(node));
    }

    private Check dueCheck() {
        return new Check(Math.max(Math.max(hint, bookmarked), wasBegun ? 0 : -1), gap);
    }

    private void fenceAndRead(String node) {
        while (true) {
            try {
                long confirmed = scheduler.await(platform.ledgers().fence(node, segment.ledger()));
                fenced.add(node);
                hint = Math.max(hint, confirmed);
                advance();
                while (true) {
                    reading.add(node);
                    if (missingAt(node).get(gap) == Ledgers.Presence.UNSURE) {
                        checkForDamage(node);
                    } else {
                        readOn(node);
                    }
                    reading.remove(node);
                    learned.await(() -> !isHeard(node));
                }
            } catch (TercetException unreachable) {
                reading.remove(node);
                scheduler.sleep(retryMillis);
            }
        }
    }

    private void readOn(String node) {
        read(
                node,
                LongStream.concat(LongStream.of(0, 1), LongStream.range(gap, gap + READ_AHEAD))
                        .distinct()
                        .filter(id -> id == 0 || !found.containsKey(id)));
    }

    private void checkForDamage(String node) {
        Check check = dueCheck();
        Set<Long> held = read(
                node,
                LongStream.concat(LongStream.of(check.confirmed), LongStream.range(gap + 1, gap + READ_AHEAD))
                        .distinct()
                        .filter(id -> id >= 0));
        if (check.confirmed >= check.gap
                || (check.confirmed >= 0 && !held.contains(check.confirmed))
                || held.stream().anyMatch(id -> id > check.gap)) {
            damaged.add(node);
        }
        checked.put(node, check);
        learned.fire();
    }

    /** Returns those of the entries that the node has. */
    private Set<Long> read(String node, LongStream ids) {
        TreeMap<Long, CompletableFuture<Ledgers.Entry>> reads = new TreeMap<>();
        ids.forEach(id -> reads.put(id, platform.ledgers().read(node, segment.ledger(), id)));
        Set<Long> held = new TreeSet<>();
        reads.forEach((id, read) -> {
            Ledgers.Entry entry = scheduler.await(read);
            if (entry.presence() == Ledgers.Presence.FOUND) {
                found.put(id, Entry.decode(entry.bytes()));
                held.add(id);
            } else {
                missingAt(node).put(id, entry.presence());
                if (entry.failsChecksum()) {
                    failedChecksums.add(id);
                }
            }
            advance();
        });
        return held;
    }

    private Map<Long, Ledgers.Presence> missingAt(String node) {
        return missing.computeIfAbsent(node, _ -> new TreeMap<>());
    }

    private void advance() {
        gap = Math.max(gap, hint);
        while (found.containsKey(gap)) {
            gap++;
        }
        learned.fire();
    }
}
