package dev.tercet.backup;

import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Operations;
import dev.tercet.api.Privacy;
import dev.tercet.api.SavedBatches;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Saves some or all parts of a running cluster. Workers need no coordinator, since the {@link Board} tells each what to do:
 *
 * <ol>
 *   <li>Read each part into a {@link Draft}, which moves along with T, until all drafts have every edge.
 *   <li>Close them at the first watermark at which all are whole. Only this step stays at one T.
 *   <li>Once all are closed there, and their {@link Sums} match, merge and store them.
 *   <li>Whoever has the first part reads all parts back, and writes the manifest.
 * </ol>
 *
 * <p>A part that has to start again becomes whole later, and so moves the watermark for all.
 */
public final class BackupWorker implements AutoCloseable {
    /** A worker that waits for others takes the changes of its parts this often, by T. */
    private static final long FOLLOW_MILLIS = 30_000;

    /** It gives up once a part that it waits for has had no news for this long. */
    private static final long PATIENCE_MILLIS = 3_600_000;

    /** One that has taken part in the last backup gives the others this long to begin another. */
    private static final long RERUN_PATIENCE_MILLIS = 60_000;

    private static final int MAX_RESTARTS = 3;

    /** The heap for merging one part, and comparing it with a chain of earlier backups. */
    private static final long STORING_BYTES = 400 << 20;

    /** A draft takes about 8 bytes an edge, as does a full backup. The rest is for changes, and for uneven parts. */
    private static final long ROOM_PER_EDGE = 10;

    /** The cluster, as a worker needs it. Any thread may call. */
    public interface Source {
        Operations.Identity identity();

        /** The cluster's. */
        int format();

        /** One for each part that may be read at once. */
        List<? extends Answers> clients();

        /** Of all duties together. */
        int parts();

        /** Those that this worker is to save. They may change when a node fails. */
        List<Integer> ownParts();

        Privacy.Retention retention();

        /** They should include those of all rings up to the watermark, since restored edges raise none. */
        void addAlertsTo(BackupWriter writer, long watermark);

        /** See {@link Ingest#savedThrough}. */
        SavedBatches savedThrough(long watermark, int page);

        /** A page of {@link Privacy#erasures}. */
        Privacy.OrderPage erasures(String cursor);

        /** See {@link Operations#keepDraftKey}. */
        String keepDraftKey(String folder, String key);

        /** Runs after each page of edges, and may pause while the cluster is busy. */
        void giveWay();

        void warn(String text);
    }

    /**
     * @param name tells this worker from the others; null if it saves all parts by itself
     * @param dueStamp the least watermark that has all that was acknowledged before the backup began
     * @param chainMillis everything is stored if the last full backup is this old
     */
    public record Job(
            Location location,
            @Nullable String name,
            Moment start,
            long dueStamp,
            long chainMillis,
            Path scratch,
            int pageRows) {}

    private final class Part {
        final int index;
        final Draft draft;
        BackupWriter.@Nullable Stored stored;
        int restarts;

        Part(int index) {
            this.index = index;
            draft = new Draft(drafts, cipher, index, source.parts(), watermark);
        }

        void post(boolean published) {
            board.post(
                    index,
                    new Board.Note(
                            cluster,
                            draft.state().pages(),
                            draft.wholeAt(),
                            draft.closed(),
                            stored,
                            published,
                            index == 0 ? refusals : List.of(),
                            format >= Manifest.NEWEST_CLUSTER_FORMAT));
        }

        boolean isClosedAt(long at) {
            Draft.Closed closed = draft.closed();
            return closed != null && closed.watermark() == at;
        }
    }

    private final Source source;
    private final Job job;
    private final Executor executor;
    private final Progress progress;
    private final String cluster;
    private final BackupWriter writer;
    private final DraftFolder drafts;
    private final DraftCipher cipher;
    private final Board board;
    private final Map<Integer, Part> parts = new TreeMap<>();
    private final long roomPerPart;
    private final long firstStamp;
    private final int format;
    private final long startWatermark;

    /** The first part's note when this worker began. */
    private final Optional<Board.Note> leftOver;

    /** Whether that backup is recent, and was published without this machine's last command seeing it end. */
    private final boolean isRerun;

    private @Nullable Manifest unfit;
    private List<Board.Refusal> refusals = List.of();
    private long watermark;
    private long keyKeptAt;
    private long roundPages;
    private Object awaitedNews = "";
    private long waitedMillis;

    /** Fails with CONFLICT if the location is another cluster's. */
    public BackupWorker(Source source, Job job, Executor executor, Progress progress) {
        this(source, job, executor, progress, DiskRoom::of);
    }

    BackupWorker(Source source, Job job, Executor executor, Progress progress, Function<Path, DiskRoom> disks) {
        this.source = source;
        this.job = job;
        this.executor = executor;
        this.progress = progress;
        Operations.Identity identity = source.identity();
        cluster = identity.name();
        writer = new BackupWriter(job.location, identity, job.chainMillis, source::warn);
        Answers.Count start = source.clients().getFirst().count(job.start);
        format = source.format();
        firstStamp = identity.firstStamp();
        startWatermark = start.watermark();
        watermark = startWatermark;
        roomPerPart = ROOM_PER_EDGE * start.edges() / source.parts();
        progress.begin("reading edges", start.edges() * source.ownParts().size() / source.parts());
        drafts = DraftFolder.open(job.scratch, cluster + " " + job.location.describe("") + " " + job.name, disks);
        board = new Board(job.name == null ? drafts.files() : job.location, cluster, source.parts());
        try {
            leftOver = board.note(0);
            isRerun = job.name != null && board.enter(job.name, leftOver, startWatermark - PATIENCE_MILLIS);
            cipher = keepsKeys() ? kept(DraftCipher.withNewKey()) : DraftCipher.WELL_KNOWN;
        } catch (RuntimeException e) {
            drafts.close();
            throw e;
        }
    }

    /**
     * Does all that can be done without waiting for another worker, or for one more round. Returns the backup's watermark
     * once it is whole, which is not after the job's {@code at}. It is before the job's start only if the other workers
     * have ended without this one.
     *
     * @param pause is called if there is nothing to do, and returns the milliseconds that it has lasted
     */
    public OptionalLong step(LongSupplier pause) {
        OptionalLong ended = endedWithoutThisWorker();
        if (ended.isPresent()) {
            finish();
            return ended;
        }
        List<Integer> indexes = source.ownParts();
        boolean hasNewParts = !parts.keySet().containsAll(indexes);
        List<Part> own;
        try {
            own = indexes.stream().map(this::part).toList();
            parts.values().retainAll(own);
            if (hasNewParts) {
                requireRoomFor(own);
            }
            if (own.stream().anyMatch(part -> part.draft.wholeAt() == null)) {
                readRound(own);
                return OptionalLong.empty();
            }
            OptionalLong at = board.all(note -> note.wholeAt() != null).stream()
                    .flatMap(List::stream)
                    .mapToLong(note -> Objects.requireNonNull(note.wholeAt()))
                    .max();
            if (at.isEmpty() || !closesAll(own, at.getAsLong())) {
                follow(own);
            } else if (storesAll(own, at.getAsLong())) {
                finish();
                return at;
            }
        } catch (TercetException e) {
            // The next backup must not go on from rows that have failed a check.
            if (e.code() == ErrorCode.INTERNAL || (e.code() == ErrorCode.DISK_FULL && !areDraftsWorthTheirRoom())) {
                drafts.discard("");
            }
            throw e;
        }
        await(own, pause.getAsLong());
        return OptionalLong.empty();
    }

    private void finish() {
        drafts.discard("");
        if (job.name != null) {
            board.leave(job.name);
        }
    }

    private boolean keepsKeys() {
        return format >= Manifest.CLUSTER_FORMAT;
    }

    /** Returns the cipher of a failed command, if the cluster still has its key. A backup must also work without a quorum. */
    private DraftCipher kept(DraftCipher own) {
        keyKeptAt = watermark;
        try {
            return new DraftCipher(source.keepDraftKey(drafts.name(), own.key()));
        } catch (TercetException e) {
            source.warn("If this backup fails, the next one starts afresh, since " + e.getMessage());
            return own;
        }
    }

    /**
     * The first part's worker is gone once it has published, so nobody must wait for it at a later watermark. A note from
     * before this worker began says that only if it takes the place of a command of that backup, and no new one begins.
     */
    private OptionalLong endedWithoutThisWorker() {
        Optional<Board.Note> note = hasFirstPart() || (parts.isEmpty() && waitedMillis == 0)
                ? Optional.empty()
                : board.note(0).filter(Board.Note::published);
        if (note.isEmpty()) {
            return OptionalLong.empty();
        }
        long at = Objects.requireNonNull(note.get().closed()).watermark();
        if (!note.equals(leftOver)) {
            return OptionalLong.of(at);
        }
        boolean isLateRerun = isRerun && waitedMillis >= RERUN_PATIENCE_MILLIS && at < startWatermark;
        return isLateRerun && !board.hasNextBegun(at) && isServedAt(at) ? OptionalLong.of(at) : OptionalLong.empty();
    }

    /** Only one of a backup's workers has, so that one may tidy the place. */
    public boolean hasFirstPart() {
        return parts.containsKey(0);
    }

    /** Where the rows that have been read are kept until the backup is whole. */
    public String draftFolder() {
        return drafts.files().describe("");
    }

    @Override
    public void close() {
        drafts.close();
    }

    private Part part(int index) {
        return parts.computeIfAbsent(index, _ -> {
            Part part = new Part(index);
            part.post(false);
            return part;
        });
    }

    /** Nobody knows yet how large a difference will be, so for that the place need only have room for one file. */
    private void requireRoomFor(List<Part> own) {
        FolderLocation scratch = drafts.files();
        long draftBytes = own.stream()
                .filter(part -> part.draft.state().cursor() != null)
                .mapToLong(part -> Math.max(0, roomPerPart - part.draft.bytes()))
                .sum();
        scratch.room().require(job.scratch, draftBytes);
        if (job.location instanceof FolderLocation place) {
            boolean isFull = job.chainMillis == 0 || Backup.watermarks(place).isEmpty();
            long unstored = own.stream().filter(part -> part.stored == null).count();
            long storedBytes = isFull ? roomPerPart * unstored : BackupWriter.FILE_BYTES;
            boolean sharesDisk = place.room().device().equals(scratch.room().device());
            place.room().require(place.root(), storedBytes + (sharesDisk ? draftBytes : 0));
        }
    }

    /** They are only copies, so they go once their disk is down to its reserve, which a node may be using up. */
    private boolean areDraftsWorthTheirRoom() {
        return drafts.files().room().fits(BackupWriter.FILE_BYTES)
                && parts.values().stream().anyMatch(part -> part.draft.state().pages() > 0);
    }

    /** Parts that have been begun move along with the others, so that the cluster need keep no old changes for them. */
    private void readRound(List<Part> own) {
        if (roundPages >= ShareReader.PAGES_A_ROUND) {
            watermark = newestWatermark();
            roundPages = 0;
        }
        List<Part> chosen = new ArrayList<>();
        int room = source.clients().size();
        for (Part part : own) {
            if (part.draft.state().cursor() == null
                    || room-- > 0
                    || part.draft.state().pages() > 0) {
                chosen.add(part);
            }
        }
        roundPages -= pagesOf(chosen);
        read(chosen);
        roundPages += pagesOf(chosen);
        if (chosen.stream().anyMatch(part -> part.draft.wholeAt() == null)) {
            roundPages = ShareReader.PAGES_A_ROUND;
        }
    }

    private static long pagesOf(List<Part> some) {
        return some.stream().mapToLong(part -> part.draft.state().pages()).sum();
    }

    private void follow(List<Part> own) {
        long newest = newestWatermark();
        if (newest - watermark >= FOLLOW_MILLIS || own.stream().anyMatch(part -> part.draft.wholeAt() == null)) {
            watermark = newest;
            read(own);
        }
    }

    private long newestWatermark() {
        return job.start.at() != null
                ? watermark
                : source.clients().getFirst().count(Moment.atLeast(watermark)).watermark();
    }

    private void read(List<Part> some) {
        Windows windows = windows();
        moveEach(
                some,
                watermark,
                windows,
                (part, reader) -> part.draft.read(reader, watermark, windows, rows -> {
                    progress.advance(rows);
                    source.giveWay();
                }));
    }

    /** Returns whether every worker's parts are closed there. */
    private boolean closesAll(List<Part> own, long at) {
        List<Part> open = own.stream()
                .filter(part -> !part.isClosedAt(at) && Objects.requireNonNull(part.draft.wholeAt()) <= at)
                .toList();
        if (!open.isEmpty()) {
            progress.begin("reading subscribers", open.size());
            Windows windows = windows();
            watermark = Math.max(watermark, at);
            moveEach(open, at, windows, (part, reader) -> {
                part.stored = null;
                part.draft.close(reader, at, windows, format >= Manifest.NEWEST_CLUSTER_FORMAT);
                progress.advance(1);
            });
        }
        return own.stream().allMatch(part -> part.isClosedAt(at))
                && board.all(note -> note.isClosedAt(at)).isPresent();
    }

    /** Returns whether the backup is whole. */
    private boolean storesAll(List<Part> own, long at) {
        List<Part> unstored = own.stream().filter(part -> part.stored == null).toList();
        if (!unstored.isEmpty()) {
            board.all(note -> note.isClosedAt(at))
                    .ifPresent(notes -> store(
                            unstored, windows().codeAt(at, notes.getFirst().takesTimetable()), sumOf(notes)));
        }
        Part first = parts.get(0);
        boolean isWhole = first == null
                ? isPublishedByAnother(at)
                : board.all(note -> note.isClosedAt(at) && note.stored() != null)
                        .filter(notes -> publishes(first, at, notes))
                        .isPresent();
        if (!isWhole) {
            requireNoRefusal();
        }
        return isWhole;
    }

    /** A part whose files cannot be used is waited for, since its note may be one that an earlier backup has left. */
    private boolean publishes(Part first, long at, List<Board.Note> notes) {
        List<BackupWriter.Stored> stored = notes.stream()
                .map(note -> Objects.requireNonNull(note.stored()))
                .toList();
        if (refusals.stream().noneMatch(refusal -> refusal.isOf(stored.get(refusal.part())))) {
            refusals = check(codeAt(at), stored);
            first.post(false);
        }
        if (!refusals.isEmpty()) {
            board.await(refusals.getFirst().part());
            return false;
        }
        if (source.format() >= Manifest.CLUSTER_FORMAT) {
            writer.addBatches(page -> source.savedThrough(at, page));
        }
        // Any earlier, and they could name somebody who was erased before the watermark.
        source.addAlertsTo(writer, at);
        if (source.format() >= Manifest.NEWEST_CLUSTER_FORMAT) {
            writer.allowDays();
            writer.addErasures(source::erasures);
        }
        // A command that has been run again meanwhile needs a later watermark, and this worker with it.
        if (board.all(note -> note.isClosedAt(at) && note.stored() != null).isEmpty()) {
            return false;
        }
        EdgeCode code = codeAt(at);
        if (code.timetable() != null
                && notes.getFirst().takesTimetable()
                && windows().areAllOnTimetableAt(at)) {
            writer.markOnTimetable(at);
        }
        writer.publish(code, sumOf(notes), stored, at < job.dueStamp);
        first.post(true);
        return true;
    }

    private List<Board.Refusal> check(EdgeCode code, List<BackupWriter.Stored> stored) {
        progress.begin("reading the backup back", stored.size());
        return IntStream.range(0, stored.size())
                .parallel()
                .mapToObj(part -> {
                    Optional<String> fault = writer.faultOf(code, part, stored.size(), stored.get(part));
                    progress.advance(1);
                    return fault.map(
                            reason -> new Board.Refusal(part, stored.get(part).digest(), reason));
                })
                .flatMap(Optional::stream)
                .toList();
    }

    private void requireNoRefusal() {
        for (Board.Refusal refusal : board.note(0).map(Board.Note::refusals).orElse(List.of())) {
            Part part = parts.get(refusal.part());
            if (part != null && refusal.isOf(part.stored)) {
                throw new TercetException(
                        ErrorCode.CORRUPT,
                        "run this command again for part " + part.index + ", since " + refusal.reason());
            }
        }
    }

    /** Nobody vouches for a backup that was there before this worker began, so it reads that one itself. */
    private boolean isPublishedByAnother(long at) {
        Optional<Board.Note> note = board.note(0);
        if (note.filter(first -> first.isClosedAt(at) && first.published()).isEmpty()) {
            return false;
        }
        return !note.equals(leftOver) || (at >= startWatermark && isServedAt(at));
    }

    private boolean isServedAt(long at) {
        Optional<Manifest> unread = Manifest.find(job.location, at).filter(found -> !found.equals(unfit));
        if (unread.filter(writer::isServedBy).isPresent()) {
            return true;
        }
        unread.ifPresent(found -> unfit = found);
        return false;
    }

    private void store(List<Part> some, EdgeCode code, Sums ofAll) {
        Answers.Count whole = source.clients().getFirst().count(Moment.asOf(code.watermark()));
        ofAll.requireToMatch(whole.triangles(), whole.edges());
        progress.begin("storing the backup", some.size());
        forEach(some, Runtime.getRuntime().maxMemory() / STORING_BYTES, (part, _) -> {
            part.stored = writer.store(code, part.index, source.parts(), part.draft.rows(code));
            part.post(false);
        });
    }

    private Windows windows() {
        return new Windows(source.retention(), firstStamp);
    }

    /** The format is asked anew, since this worker may have taken over from one that began in a later format. */
    private EdgeCode codeAt(long at) {
        return windows().codeAt(at, source.format() >= Manifest.NEWEST_CLUSTER_FORMAT);
    }

    private static Sums sumOf(List<Board.Note> notes) {
        return notes.stream()
                .map(note -> Objects.requireNonNull(note.closed()).sums())
                .reduce(Sums.ZERO, Sums::plus);
    }

    private void await(List<Part> own, long pausedMillis) {
        int awaited = board.awaited();
        // While it was unclear whose the part is, another worker may have written over its note.
        own.stream().filter(part -> part.index == awaited).forEach(part -> part.post(false));
        Object news = List.of(awaited, board.note(awaited));
        waitedMillis = news.equals(awaitedNews) ? waitedMillis + pausedMillis : 0;
        awaitedNews = news;
        progress.begin("waiting for part " + awaited + " of " + source.parts(), 1);
        if (waitedMillis >= PATIENCE_MILLIS) {
            throw new TercetException(
                    ErrorCode.NOT_READY,
                    "part " + awaited + " of " + source.parts()
                            + " has had no news for an hour. Is the backup running on every machine?");
        }
    }

    /** A part starts again if the cluster no longer has its changes, as after a long pause or a change of plan. */
    private void moveEach(List<Part> some, long to, Windows windows, BiConsumer<Part, ShareReader> move) {
        if (keepsKeys() && keyKeptAt != watermark) {
            kept(cipher);
        }
        forEach(some, some.size(), (part, reader) -> {
            try {
                if (windows.changeBetween(part.draft.state().began(), to)) {
                    throw new TercetException(ErrorCode.HISTORY_GONE, "retention has been changed");
                }
                move.accept(part, reader);
            } catch (TercetException e) {
                if (e.code() != ErrorCode.HISTORY_GONE || ++part.restarts > MAX_RESTARTS) {
                    throw e;
                }
                source.warn("Part " + part.index + " is read again, since " + e.getMessage());
                part.stored = null;
                part.draft.restart();
            }
            part.post(false);
        });
    }

    private void forEach(List<Part> some, long atOnce, BiConsumer<Part, ShareReader> work) {
        Queue<Part> left = new ConcurrentLinkedQueue<>(some);
        CompletableFuture<?>[] streams = source.clients().stream()
                .limit(Math.max(1, atOnce))
                .map(client -> CompletableFuture.runAsync(
                        () -> {
                            try {
                                for (Part part; (part = left.poll()) != null; ) {
                                    work.accept(
                                            part,
                                            new ShareReader(client, job.pageRows, format >= Manifest.CLUSTER_FORMAT));
                                }
                            } finally {
                                left.clear();
                            }
                        },
                        executor))
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(streams).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
