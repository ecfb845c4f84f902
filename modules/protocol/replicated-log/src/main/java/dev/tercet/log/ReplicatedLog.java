package dev.tercet.log;

import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Cancelled;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Wire;
import dev.tercet.platform.tuning.LogTuning;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log with one writer, whose records are confirmed once they are fsynced at two sites. It is a list of ledgers in a
 * registry document. Any node may take it over at any time; the writer before it can then confirm nothing more.
 *
 * <p>Every record carries a <i>mark</i> of the caller's choice, which never decreases. Reading and trimming go by mark.
 *
 * <p>The writer <i>moves</i> to a new ledger when the present one is old, large, failed or slow. It lists the new
 * ledger beside the present one, which goes on working however long that takes, and then switches at once: the new
 * ledger's opening says where the old one ends.
 *
 * <p>No ledger is listed before all its bookies have its first entry. So if none of them has that, disks were lost.
 * The same follows if none has the entry that the {@link Bookmark} names.
 */
public final class ReplicatedLog implements ReadableLog, AutoCloseable {
    /** The mark of a log that has never held a record. */
    public static final long NO_MARK = -1;

    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedLog.class);
    private static final int SEGMENTS_PER_DOUBLING = 16;

    /** Where a closed ledger must have copies. One that lacks them is copied again. */
    public enum Placement {
        /** At any two sites, which is enough for a log that is soon trimmed. */
        TWO_SITES,
        /** The same, and on a spare if one can be had, as suits a small log that is kept for long. */
        WITH_SPARE,
        /** The same, and as many of them at the writer's site as a new ledger would have, since its next writer will be there too. */
        AT_HOME
    }

    /** When a healthy ledger is closed, so that it can be trimmed, and where it is kept until then. */
    public record Rolling(long afterMillis, long afterBytes, Placement placement) {
        public Rolling(long afterMillis, long afterBytes) {
            this(afterMillis, afterBytes, Placement.TWO_SITES);
        }
    }

    /**
     * @param mark the last that a takeover has found, or an earlier one has excused
     * @param nodes those that it asked. A new log has none.
     * @param hasVanished they have lost a whole ledger, or its end, so any number of records may have followed the mark
     * @param isCertain a bookie that has not restarted vouches for it. Otherwise all their disks might be old.
     * @param spoilt if it is not certain, those whose copies were empty, old, damaged or given up. It rests on the others alone.
     */
    public record End(long mark, List<String> nodes, boolean hasVanished, boolean isCertain, List<String> spoilt) {}

    /** The last entry of a writer that has {@linkplain #relinquish given its log up}. */
    public record Ending(long ledger, long last, long mark, long offsetBytes) {}

    /** A writer that is well, and can be asked to end. */
    public interface Predecessor {
        /** Has it {@linkplain #relinquish give the log up} for a successor with this term. Empty if that has failed. */
        Optional<Ending> stop(long term);
    }

    /** Follows a takeover, which may wait for long. */
    public interface Observer {
        /** Is told which absent nodes the takeover cannot end without, and when there are none. */
        void waitsFor(List<String> nodes);

        /** Is given a way to read what has been found so far. The last records there may never have been confirmed. */
        default void searches(Supplier<Optional<ReadableLog>> foundSoFar) {}

        /** A guess at the last writer's term, or 0. The takeover is quicker if it is not too low. */
        default long lastTerm() {
            return 0;
        }

        /** The writer of the {@link #lastTerm}, if it is well. The log then hardly pauses, and its end needs no check. */
        default Optional<Predecessor> predecessor() {
            return Optional.empty();
        }
    }

    /** A closed segment, whose records have marks from the one to the other. */
    public record Stretch(long fromMark, long toMark, List<String> nodes) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final Scope scope;
    private final String key;
    private final Rolling rolling;
    private final Bookies bookies;
    private final Catalog catalog;
    private final Appender appender;
    private final Repair repair;
    private long openedMillis;
    private long failedLedger = -1;
    private long sweepAtMillis;

    private ReplicatedLog(
            Platform platform, Scope scope, String key, Rolling rolling, Bookies bookies, Takeover.Result taken) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.scope = scope;
        this.key = key;
        this.rolling = rolling;
        this.bookies = bookies;
        catalog = taken.catalog();
        appender = new Appender(
                platform,
                scope,
                taken.writer(),
                taken.segment(),
                bookies.windowBytes(taken.segment().copies()));
        taken.ended().ifPresent(ended -> {
            appender.open(ended);
            scope.spawn("log-save", this::saveOrClose);
        });
        repair = new Repair(platform, bookies, catalog, rolling.placement());
        LogTuning tuning = platform.tuning().log();
        openedMillis = scheduler.monotonicMillis();
        sweepAtMillis = openedMillis + tuning.sweepAfterMillis;
        repeat("log-move", platform.tuning().deadlines().pollMillis, this::moveIfDue);
        repeat("log-repair", tuning.upkeepMillis, repair::repairAll);
        repeat("log-collect", tuning.upkeepMillis, this::collectGarbage);
        repeat("log-bookmark", bookies.bookmarkMillis(), () -> taken.bookmark().moveTo(appender.confirmed()));
    }

    /**
     * Becomes the log's writer, creating the log if need be. Waits for as long as the end of the log cannot be known.
     * Fails with FENCED if another node does the same, and with NO_QUORUM if the document cannot be read.
     *
     * @param scope the log's tasks run in it, and the log is closed with it
     * @param checkEnd sees where the log would end before anything is deleted, and may throw to stop the takeover. It
     *     returns the loss that it accepts, if any.
     */
    public static ReplicatedLog takeOver(
            Platform platform,
            Membership membership,
            Scope scope,
            String key,
            Rolling rolling,
            Observer observer,
            Function<End, Optional<Loss>> checkEnd) {
        Bookies bookies = new Bookies(platform, membership.state(), membership.peers(), membership.links());
        Ledgers.Author old = new Ledgers.Author(key, observer.lastTerm());
        Takeover.Result taken = observer.predecessor()
                .flatMap(new Succession(platform, bookies, old)::run)
                .orElseGet(() -> new Takeover(platform, bookies, observer, checkEnd).run(scope, key));
        ReplicatedLog log = new ReplicatedLog(platform, scope.child(), key, rolling, bookies, taken);
        membership.scrubber().register(log.scope, key, log::scrub);
        return log;
    }

    /**
     * Never waits, so the caller must bound {@link #unconfirmedBytes}. Futures are done in order. One fails only when
     * the log is closed, and its record may then be in the log or not, but never in part.
     */
    public CompletableFuture<LogRecord> append(long mark, byte[] record) {
        return append(mark, record, false);
    }

    /**
     * @param isBulky whether the record would hold up a narrow link for too long. If its ledger proves too slow, it is
     *     <i>withdrawn</i>: an empty record with the same mark takes its place, and is what the future gives.
     */
    public CompletableFuture<LogRecord> append(long mark, byte[] record, boolean isBulky) {
        return isClosed() ? CompletableFuture.failedFuture(closed()) : appender.append(mark, record, isBulky);
    }

    @Override
    public LogReader read(long fromMark) {
        // A small log is read whole. On a link that is narrower than configured, a burst would stall the lane.
        LogTuning tuning = platform.tuning().log();
        long firstAheadBytes =
                rolling.placement() == Placement.TWO_SITES ? tuning.readAheadBytes : tuning.gentleCopyBytes;
        return new LogReader(platform, bookies, catalog, appender::confirmed, fromMark, firstAheadBytes);
    }

    /**
     * Closes the log, and says where it ends. Fails if some record is unconfirmed, since the ledger may hold it beyond
     * that end.
     */
    public Ending relinquish() {
        boolean isDrained = appender.isDrained();
        Segment last = appender.confirmed();
        close();
        if (!isDrained) {
            throw closed();
        }
        return new Ending(last.ledger(), last.last(), last.mark(), last.offsetBytes());
    }

    /** Fails with FENCED if another node has taken the log over. Waits for as long as the registry is unavailable. */
    public void confirmWriter() {
        catalog.save();
    }

    /** Lets the records with lower marks go, a whole segment at a time. */
    public void trimBelow(long mark) {
        catalog.trimBelow(mark);
    }

    /** Drops a closed segment for good, if it is still listed. The function says what that costs, or throws to keep it. */
    public Optional<Loss> giveUp(long segmentNumber, Function<Stretch, Loss> accept) {
        Segment segment = catalog.closed().get(segmentNumber);
        if (segment == null) {
            return Optional.empty();
        }
        Loss loss = accept.apply(new Stretch(catalog.before(segment).mark(), segment.mark(), segment.nodes()));
        catalog.note(loss);
        catalog.drop(segmentNumber);
        catalog.save();
        return Optional.of(loss);
    }

    /** Reads a log's {@link #losses} without taking it over. */
    public static CompletableFuture<List<Loss>> lossesOf(Registry registry, String key) {
        return registry.read(key)
                .thenApply(stored -> stored.version() == Registry.ABSENT
                        ? List.of()
                        : Wire.decode(stored.bytes(), Catalog.Document.class).losses());
    }

    @Override
    public List<Loss> losses() {
        return catalog.losses();
    }

    @Override
    public long trimmedMark() {
        return catalog.trimmed().mark();
    }

    /** Like {@link #trimmedMark}, once this writer has also deleted the ledgers. */
    public long deletedMark() {
        return catalog.deletedMark();
    }

    /** The last that is confirmed. */
    @Override
    public long mark() {
        return appender.confirmed().mark();
    }

    /** Higher than that of every earlier writer. */
    public long term() {
        return catalog.term();
    }

    public long storedBytes() {
        return appender.confirmed().offsetBytes() - catalog.trimmed().offsetBytes();
    }

    public long unconfirmedBytes() {
        return appender.unconfirmedBytes();
    }

    /** The node that takes the second copy of what is appended now. */
    public String partner() {
        return appender.confirmed().nodes().getLast();
    }

    /** The nodes that have yet to store an entry that was sent at least this long ago, or that have refused one. */
    public List<String> laggards(long waitedMillis) {
        return appender.waitedMillis() >= waitedMillis ? appender.laggards() : List.of();
    }

    /** Whether, as far as this node has heard, every record is at two sites. */
    public boolean isRedundant() {
        return isOpenSegmentIntact() && repair.isWhole();
    }

    /** The same, apart from segments that are beyond repair. It is for a log whose readers can do without those. */
    public boolean isRedundantExceptForLosses() {
        return isOpenSegmentIntact() && !repair.hasWorkLeft();
    }

    /** Also true once this writer has learned that another has taken over. */
    public boolean isClosed() {
        return scope.isClosed();
    }

    @Override
    public void close() {
        appender.close(closed());
        scope.close();
    }

    private boolean isOpenSegmentIntact() {
        Segment open = appender.confirmed();
        return bookies.areIntact(open.copies()) && !repair.isDamaged(open);
    }

    private TercetException closed() {
        return new TercetException(ErrorCode.FENCED, "this node no longer writes " + key);
    }

    private void repeat(String name, long periodMillis, Runnable step) {
        scope.spawn(name, () -> {
            try {
                while (true) {
                    scheduler.sleep(periodMillis);
                    try {
                        step.run();
                    } catch (TercetException failed) {
                        LOG.debug("{} of {}: {}", name, key, failed.getMessage());
                        if (failed.code() == ErrorCode.FENCED) {
                            return;
                        }
                    }
                }
            } finally {
                close();
            }
        });
    }

    private void scrub(LongConsumer throttle) {
        repair.scrub(appender.confirmed(), throttle);
    }

    private void collectGarbage() {
        if (scheduler.monotonicMillis() >= sweepAtMillis) {
            catalog.discardStrays();
            sweepAtMillis = Long.MAX_VALUE;
        }
        if (catalog.hasGarbage()) {
            catalog.collectGarbage();
        }
    }

    private void moveIfDue() {
        Segment present = appender.confirmed();
        boolean failing = appender.isBroken() || appender.isSlow(bookies.timeoutMillis()) || lagsAtHome(present);
        if (failing && failedLedger != present.ledger()) {
            failedLedger = present.ledger();
            bookies.reportFailure(present.copies(), appender.laggards());
        }
        noteLaggard(present);
        // Beside a bookie that is about to be found slow, a roll would choose it again, and wait for it a second time.
        long delayMillis = appender.isSlow(bookies.timeoutMillis() / 2) ? bookies.timeoutMillis() : 0;
        boolean old = scheduler.monotonicMillis() - openedMillis >= rollMillis() + delayMillis;
        boolean large = present.offsetBytes() - catalog.open().getFirst().offsetBytes() >= rolling.afterBytes();
        boolean suspect = failedLedger == present.ledger() || !bookies.areIntact(present.copies());
        if (appender.isBroken()
                || repair.isDamaged(present)
                || old
                || large
                || bookies.couldAddSpare(present.copies())
                || ((suspect || bookies.isAnyUnfit(present.nodes()))
                        && !bookies.best(List.of()).orElse(present.copies()).equals(present.copies()))) {
            move(suspect);
            if (suspect) {
                platform.counters().increment(Counter.BOOKIE_FAILOVERS);
            }
        }
    }

    private void noteLaggard(Segment present) {
        LogTuning tuning = platform.tuning().log();
        long lateMillis = appender.waitedMillis() - bookies.roundTripMillis(present.copies());
        List<String> laggards = appender.laggards();
        if (laggards.size() != 1) {
            return;
        }
        if (lateMillis >= tuning.lagMillis) {
            bookies.noteLag(laggards.getFirst(), platform.tuning().deadlines().pollMillis);
        }
        if (lateMillis >= tuning.moveCostMillis || lagsAtHome(present)) {
            bookies.noteStall(laggards.getFirst());
        }
    }

    /** Whether a neighbour's disk or this node's own is slower than the whole way to the partner, while there is another. */
    private boolean lagsAtHome(Segment present) {
        List<String> laggards = laggards(platform.tuning().log().slowAtHomeMillis);
        return present.copies().size() > 2 && laggards.size() == 1 && !laggards.contains(partner());
    }

    /** Segments grow longer while trimming stands still, so that the document stays small through any outage. */
    private long rollMillis() {
        return rolling.afterMillis() << Math.min(catalog.closed().size() / SEGMENTS_PER_DOUBLING, 16);
    }

    private void move(boolean isUrgent) {
        Draft next = new Draft(platform, bookies, catalog.author(), List.of());
        next.reserve();
        Segment present = catalog.open().getFirst();
        catalog.setOpen(List.of(present, present.next(next.writer().id(), next.copies())));
        try {
            catalog.save();
            appender.awaitMark(isUrgent ? 0 : platform.tuning().log().quietMoveMillis);
        } catch (TercetException | Cancelled failure) {
            next.writer().abandon();
            throw failure;
        }
        boolean isSlow = appender.isSlow(bookies.timeoutMillis());
        Segment ended = appender.switchTo(next.writer(), next.copies(), bookies.windowBytes(next.copies()), isSlow);
        catalog.close(ended);
        catalog.setOpen(List.of(appender.confirmed()));
        openedMillis = scheduler.monotonicMillis();
        if (!ended.nodes().equals(appender.confirmed().nodes())) {
            LOG.info(
                    "{} moved from {} to {}",
                    key,
                    ended.nodes(),
                    appender.confirmed().nodes());
        }
        if (appender.isHeld()) {
            // The old ledger may have a withdrawn record, so nobody may read past its end once the log has gone on.
            saveOrClose();
            appender.release();
        } else {
            scope.spawn("log-save", this::saveOrClose);
        }
    }

    /** Saves the move at once, since until then a takeover would have to ask the old bookies too. */
    private void saveOrClose() {
        try {
            catalog.save();
        } catch (TercetException fenced) {
            close();
        }
    }
}
