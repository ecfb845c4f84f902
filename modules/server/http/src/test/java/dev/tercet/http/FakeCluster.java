package dev.tercet.http;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Headroom;
import dev.tercet.api.Ingest;
import dev.tercet.api.Moment;
import dev.tercet.api.Offsets;
import dev.tercet.api.Operations;
import dev.tercet.api.Releases;
import dev.tercet.api.Replan;
import dev.tercet.api.Status;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** A backend whose answers are plain functions of the watermark, so that a test can tell at which one each was made. */
final class FakeCluster implements Ingest, Answers, Operations {
    static final long START = 1_000_000;

    final FakePrivacy privacy = new FakePrivacy();
    final FakeAlerts alerts = new FakeAlerts();
    final List<Batch> saved = new CopyOnWriteArrayList<>();
    final List<Moment> moments = new CopyOnWriteArrayList<>();
    final Set<String> revoked = ConcurrentHashMap.newKeySet();
    final Set<String> revokedBefore = ConcurrentHashMap.newKeySet();
    final Set<Token> listed = ConcurrentHashMap.newKeySet();
    volatile Runnable onSave = () -> {};
    volatile Runnable onRoomCheck = () -> {};
    volatile Consumer<BooleanSupplier> onQuestion = _ -> {};
    volatile boolean hasRoom = true;
    volatile OptionalLong unlistedThrough = OptionalLong.empty();
    volatile long localLimit = Long.MAX_VALUE;
    volatile boolean quorum = true;
    volatile CompletableFuture<Void> registryAnswers = CompletableFuture.completedFuture(null);
    volatile long spentBeforeLookUpMillis;
    volatile long spentBeforeSaveMillis;
    volatile boolean talliesReachable = true;
    volatile Set<Long> withoutContacts = Set.of();
    volatile boolean ready = true;
    volatile String nextTriangles = "more";

    /** This many numbers with five contacts rank above the one that has four. */
    volatile int hubs;

    private long watermark = START;
    long reservedRecords;

    @Override
    public Answers until(BooleanSupplier hasClientGone) {
        onQuestion.accept(hasClientGone);
        return this;
    }

    synchronized void advance(long millis) {
        watermark += millis;
        notifyAll();
    }

    private synchronized long resolve(Moment moment) {
        moments.add(moment);
        if (!quorum && !moment.local()) {
            throw new TercetException(ErrorCode.NO_QUORUM, "no quorum");
        }
        long deadline = System.currentTimeMillis() + moment.timeoutMs();
        while (watermark < moment.minWatermark()) {
            long left = deadline - System.currentTimeMillis();
            if (left <= 0) {
                throw new TercetException(ErrorCode.WATERMARK_BEHIND, "T is behind");
            }
            try {
                wait(left);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new TercetException(ErrorCode.NOT_READY, "stopping");
            }
        }
        return moment.at() == null ? watermark : moment.at();
    }

    @Override
    public Receipt save(Batch batch) {
        onSave.run();
        if (batch.notAfter() < START) {
            throw new TercetException(ErrorCode.TOO_LATE, "too late");
        }
        saved.add(batch);
        return new Receipt(START, batch.records().size());
    }

    @Override
    public Receipt save(Batch batch, LongSupplier spentMillis) {
        spentBeforeSaveMillis = spentMillis.getAsLong();
        return save(batch);
    }

    @Override
    public OptionalLong unlistedThrough() {
        return unlistedThrough;
    }

    @Override
    public Fate lookUp(String site, String producer, long sequence, long spentMillis) {
        return saved.stream().anyMatch(batch -> producer.equals(batch.producer()) && batch.sequence() == sequence)
                ? new Saved(START)
                : new Unsaved(START - 250);
    }

    @Override
    public boolean isResend(Batch batch, long spentMillis) {
        spentBeforeLookUpMillis = spentMillis;
        return batch.producer() != null
                ? lookUp("oslo", batch.producer(), batch.sequence(), spentMillis) instanceof Saved
                : batch.advance() != null
                        && saved.stream().anyMatch(one -> batch.advance().equals(one.advance()));
    }

    @Override
    public Offsets offsetsIn(String topic, String asker) {
        List<Offsets.Entry> entries = List.of(
                new Offsets.Entry("oslo", "g", 0, "1", START, asker),
                new Offsets.Entry("oslo", "g", 0, "2", START, "lars"));
        return Offsets.seenBy(asker, "oslo", 2, entries, List.of("lima"));
    }

    @Override
    public void checkRoom(String producer, long sequence) {
        onRoomCheck.run();
        if (!hasRoom) {
            throw new TercetException(ErrorCode.FALLING_BEHIND, "counting is behind");
        }
    }

    @Override
    public Count count(Moment moment) {
        long at = Math.min(resolve(moment), moment.local() ? localLimit : Long.MAX_VALUE);
        if (at < moment.minWatermark() && moment.at() == null) {
            throw new TercetException(ErrorCode.WATERMARK_BEHIND, "the site is catching up");
        }
        return new Count(at, 2 * at, 3 * at);
    }

    @Override
    public Subscribers subscribers(List<Long> numbers, Moment moment) {
        long at = resolve(moment);
        if (!talliesReachable) {
            throw new TercetException(ErrorCode.SITE_UNREACHABLE, "lagos is out of reach");
        }
        return new Subscribers(
                at,
                numbers.stream()
                        .map(number -> withoutContacts.contains(number)
                                ? new Subscriber(number, 0, 0, 0)
                                : new Subscriber(number, at + number, number < 0 ? 5 : 4, 0.5))
                        .toList());
    }

    @Override
    public TrianglePage triangles(long number, int limit, String cursor, Moment moment) {
        return new TrianglePage(
                resolve(moment),
                List.of(new Triangle(List.of(1L, 2L, number), 60_000L)),
                cursor == null ? nextTriangles : null);
    }

    @Override
    public ContactPage contacts(long number, int limit, String cursor, Moment moment) {
        return new ContactPage(resolve(moment), List.of(new Contact(number + 1, null)), cursor == null ? "more" : null);
    }

    @Override
    public Surges surgesOfPrefix(int windowS, int limit, long prefix, Moment moment) {
        long at = resolve(moment);
        return new Surges(
                at,
                at - 1000L * windowS,
                LongStream.rangeClosed(-hubs, 0)
                        .limit(limit)
                        .mapToObj(place -> new Surge(place == 0 ? 100 * prefix + 71 : place, limit - place))
                        .toList());
    }

    @Override
    public Rings rings(int windowS, int limit, Moment moment) {
        long at = resolve(moment);
        return new Rings(at, at - 1000L * windowS, List.of(new Ring(List.of(71L, 72L, 73L), 1)));
    }

    @Override
    public History history(long number, int windowS, int points, Moment moment) {
        long at = resolve(moment);
        return new History(at, List.of(new Point(at, number, points)));
    }

    @Override
    public Days days(long number, int days, Moment moment) {
        return new Days(resolve(moment), List.of(new Day("2027-01-04", number, days)));
    }

    @Override
    public Group group(List<Long> numbers, LocalDate on, Moment moment) {
        return new Group(
                resolve(moment), List.of(new GroupEdge(List.of(71L, 72L), null)), on == null ? 0 : on.getDayOfMonth());
    }

    @Override
    public Near near(List<Long> numbers, int limit, int maxContacts, Moment moment) {
        return new Near(resolve(moment), List.of(new Neighbour(99, numbers.size(), maxContacts)));
    }

    @Override
    public ExportPage export(ExportTable table, int limit, String cursor, Moment moment) {
        long[][] rows = table == ExportTable.AGES
                ? new long[][] {{71, 72, 9, 60_000}, {71, 73, 9, ExportTable.NONE}, {71, 74, ExportTable.NONE, 0}}
                : new long[][] {{71, limit}};
        return new ExportPage(resolve(moment), table.columns(), rows, cursor == null ? "more" : null);
    }

    @Override
    public ExportPage changes(FeedPosition since, int limit, String cursor, Moment moment) {
        return new ExportPage(
                resolve(moment),
                ExportTable.SUBSCRIBERS.columns(),
                new long[][] {{71, 1, limit}},
                null,
                new FeedPosition(resolve(moment), "fake"));
    }

    @Override
    public Replan.Preview preview(Replan change) {
        return new Replan.Preview(List.of("settings.backlog_mb goes from 1 to 2"), status().moves());
    }

    @Override
    public Releases releases() {
        return new Releases(
                9,
                Topology.halvard(),
                List.of(new Releases.Node("oslo-1", "0.2.0", 9, 608, "25.0.3")),
                List.of("lagos-1"));
    }

    @Override
    public void raiseFormat(int format) {}

    @Override
    public synchronized Status status() {
        return new Status(
                watermark,
                watermark + 20_000,
                Status.State.FROZEN,
                "oslo-1",
                "oslo",
                List.of(new Status.Cause("site", "lagos", "out of reach")),
                false,
                List.of("lane oslo/0"),
                List.of("the disk of oslo-1 is nearly full"),
                List.of(new Status.Move("oslo/0", "oslo-1", "oslo-2", true, 9, 4, 2L, "oslo-2 to copy the graph")),
                List.of(new Status.Site(
                        "oslo", true, false, watermark, watermark, List.of(new Status.Region("oslo", List.of("47"))))),
                List.of(new Status.Node(
                        "oslo-1",
                        "oslo",
                        true,
                        List.of("voter"),
                        5,
                        10,
                        20,
                        30,
                        0,
                        7,
                        List.of(new Status.Scrub("slices/0-0", 1_000L, 2, "damaged")),
                        "1.2.3+abc",
                        new Status.Usage(Map.of("idle", 60), Map.of("deltas", 10L)))),
                List.of(new Status.Buffer("oslo/0", "oslo-1", "lagos", watermark, 1, 2, 3)),
                List.of(new Status.Link("oslo", "lagos", 99, true, 120, 300)),
                new Headroom(
                        100,
                        new Headroom.Capacity(400, 25, false, Headroom.Resource.PROCESSORS, "oslo-1"),
                        new Headroom.Supply("oslo-1", 86_400),
                        new Headroom.Supply("oslo-1", 3_600)),
                START);
    }

    @Override
    public Identity identity() {
        return new Identity("c1", 0, 3, 10);
    }

    @Override
    public Operations havingSeen(int version) {
        if (version < 3) {
            throw new TercetException(ErrorCode.NOT_READY, "an operator has changed the cluster");
        }
        return this;
    }

    @Override
    public boolean isReady() {
        return ready;
    }

    @Override
    public void retire(String site) {
        Topology.halvard().site(site);
    }

    @Override
    public void restore(String site) {
        Topology.halvard().site(site);
    }

    @Override
    public int replan(Topology topology) {
        return topology == null ? 2 : topology.sites().size();
    }

    @Override
    public int reassign(Map<String, String> owners) {
        return owners.size();
    }

    @Override
    public int cancelReassignment() {
        return 0;
    }

    @Override
    public int moveRegion(String region, String site) {
        return 2;
    }

    @Override
    public void endDispute() {}

    @Override
    public LostStamps acceptLoss(String site, int lane) {
        return new LostStamps(1_000, 2_000);
    }

    @Override
    public List<ListedToken> tokens() {
        return listed.stream()
                .map(token -> new ListedToken(token, isRevoked(token)))
                .toList();
    }

    @Override
    public void register(Token token) {
        listed.add(token);
    }

    @Override
    public List<Token> revoke(String idOrName, boolean unlisted) {
        revoked.add(idOrName);
        return List.copyOf(listed);
    }

    @Override
    public List<Token> revokeOlder(Token own, boolean keyReplaced) {
        revokedBefore.add(own.name() + (keyReplaced ? " with a new key" : ""));
        return List.copyOf(listed);
    }

    @Override
    public String keepDraftKey(String folder, String key) {
        return key;
    }

    @Override
    public String issue() {
        return null;
    }

    @Override
    public Long markOf(String name) {
        return revoked.contains(name) ? 7L : null;
    }

    @Override
    public boolean isRevoked(Token token) {
        return revoked.contains(token.id());
    }

    @Override
    public long reserveRecords(Token token, long wanted) {
        registryAnswers.join();
        return reserve(token, wanted);
    }

    @Override
    public synchronized void returnRecords(Token token, long records) {
        if (!quorum) {
            throw new TercetException(ErrorCode.NO_QUORUM, "nothing is returned");
        }
        reservedRecords -= records;
    }

    private synchronized long reserve(Token token, long wanted) {
        long granted = Math.min(wanted, token.recordsPerDay() - reservedRecords);
        if (!quorum || granted == 0) {
            throw new TercetException(quorum ? ErrorCode.QUOTA_EXCEEDED : ErrorCode.NO_QUORUM, "nothing is reserved");
        }
        reservedRecords += granted;
        return granted;
    }
}
