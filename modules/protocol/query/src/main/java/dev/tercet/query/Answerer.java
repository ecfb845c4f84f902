package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Numbers;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.query.Watermarks.Mark;
import dev.tercet.reads.GraphClient;
import dev.tercet.tally.Counts;
import dev.tercet.tally.Retention;
import dev.tercet.tally.TallyCalls.Epochs;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers analysts' queries. Any node can answer any of them. */
public final class Answerer implements Answers {
    private static final int MAX_POINTS = 1_000;

    private final ClusterState state;
    private final Watermarks watermarks;
    private final Freshness freshness;
    private final Gather gather;
    private final TallyClient tallies;
    private final DutyTallies duties;
    private final FanOut fanOut;
    private final TriangleLister lister;
    private final SurgeFinder surgeFinder;
    private final RingFinder ringFinder;
    private final Contacts contacts;
    private final Exporter exporter;
    private final DayCounter dayCounter;
    private final GroupLister groupLister;
    private final NearSearch nearSearch;

    public Answerer(Platform platform, Membership membership) {
        this.state = membership.state();
        GraphClient graphs = new GraphClient(platform, membership);
        LocalWatermark local = new LocalWatermark(platform.scheduler(), state, membership.peers());
        this.watermarks = new Watermarks(platform, state, local);
        this.freshness = new Freshness(platform, state, local, membership.clock());
        this.gather = new Gather(platform, state, watermarks);
        this.tallies = new TallyClient(platform, membership);
        this.duties = new DutyTallies(platform, membership, tallies);
        this.fanOut = new FanOut(platform);
        this.surgeFinder = new SurgeFinder(state, watermarks, gather, fanOut, duties);
        this.lister = new TriangleLister(platform, state, watermarks, fanOut, graphs);
        this.exporter = new Exporter(platform, membership, watermarks, new PartScan(platform, state, tallies, graphs));
        this.contacts = new Contacts(platform, membership.readBudget(), state, watermarks, graphs);
        this.dayCounter = new DayCounter(platform, membership.readBudget(), contacts, lister);
        this.groupLister = new GroupLister(platform, membership.readBudget(), membership.clock(), contacts);
        this.nearSearch = new NearSearch(platform, membership.readBudget(), contacts);
        this.ringFinder = new RingFinder(
                platform,
                membership.readBudget(),
                state,
                watermarks,
                new Suspects(platform, membership, tallies),
                graphs);
    }

    @Override
    public Count count(Moment moment) {
        Mark mark = roundedForGlobalCounts(watermarks.resolve(moment));
        Counts counts = global(List.of(mark.epoch())).getFirst();
        return new Count(mark.stamp(), counts.triangles(), counts.edges());
    }

    @Override
    public Subscribers subscribers(List<Long> numbers, Moment moment) {
        requireSubscribers(numbers);
        requireHistory(moment);
        return freshness.lookUp(moment, () -> manySubscribers(numbers, moment), Subscribers::watermark);
    }

    private void requireHistory(Moment moment) {
        if (moment.at() != null) {
            watermarks.requireHistory(moment.at());
        }
    }

    /** By subscriber, at the latest T that this site knows. */
    public Map<Long, Long> contactCounts(List<Long> numbers) {
        return manySubscribers(numbers, new Moment(true, 0, null, Moment.DEFAULT_TIMEOUT_MS)).subscribers().stream()
                .collect(Collectors.toMap(Subscriber::subscriber, Subscriber::contacts));
    }

    /** The triangles that some distinct numbers have closed between two epochs up to T. Those with none are left out. */
    public List<Surge> closings(List<Long> numbers, long after, long through) {
        Map<Integer, List<Long>> byRegion = numbers.stream()
                .filter(_ -> after < through)
                .collect(Collectors.groupingBy(state.homes()::of, TreeMap::new, Collectors.toList()));
        List<List<Surge>> surges = fanOut.each(byRegion.values(), some -> {
            List<List<Counts>> ends =
                    duties.subscribers(new DutyTallies.AskSubscribers(Epochs.all(List.of(after, through)), some, true));
            return IntStream.range(0, some.size())
                    .mapToObj(i -> new Surge(
                            some.get(i),
                            ends.getLast().get(i).triangles()
                                    - ends.getFirst().get(i).triangles()))
                    .toList();
        });
        return surges.stream()
                .flatMap(List::stream)
                .filter(surge -> surge.closed() > 0)
                .toList();
    }

    /** The counts of some distinct numbers, in no order, at an epoch that may be after T. No client may be shown them. */
    public List<Subscriber> subscribersAt(List<Long> numbers, long epoch) {
        Map<Integer, List<Long>> byRegion =
                numbers.stream().collect(Collectors.groupingBy(state.homes()::of, TreeMap::new, Collectors.toList()));
        return fanOut
                .each(byRegion.values(), some -> {
                    List<Counts> counts =
                            duties.subscribers(Epochs.all(List.of(epoch)), some).getFirst();
                    return IntStream.range(0, some.size())
                            .mapToObj(i -> row(some.get(i), counts.get(i)))
                            .toList();
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Like {@link #subscribers}, without the limits that clients have. One call reads the tallies' history only once. */
    public Subscribers manySubscribers(List<Long> numbers, Moment moment) {
        Map<Integer, List<Long>> byRegion = numbers.stream()
                .distinct()
                .collect(Collectors.groupingBy(state.homes()::of, TreeMap::new, Collectors.toList()));
        Gather.Result<List<Subscriber>> result =
                gather.at(moment, byRegion.values().stream().map(this::shareOf).toList());
        Map<Long, Subscriber> found = result.shares().stream()
                .flatMap(List::stream)
                .collect(Collectors.toMap(Subscriber::subscriber, row -> row));
        return new Subscribers(
                result.mark().stamp(), numbers.stream().map(found::get).toList());
    }

    @Override
    public TrianglePage triangles(long number, int limit, @Nullable String cursor, Moment moment) {
        requireWithin("a subscriber", number, 1, Numbers.MAX);
        requireWithin("limit", limit, 1, MAX_LIMIT);
        Supplier<TrianglePage> page = () -> lister.page(number, limit, cursor, moment);
        return cursor == null ? freshness.search(moment, page, TrianglePage::watermark) : page.get();
    }

    @Override
    public ContactPage contacts(long number, int limit, @Nullable String cursor, Moment moment) {
        requireWithin("a subscriber", number, 1, Numbers.MAX);
        requireWithin("limit", limit, 1, MAX_LIMIT);
        Supplier<ContactPage> page = () -> new ContactLister(watermarks, contacts).page(number, limit, cursor, moment);
        return cursor == null ? freshness.search(moment, page, ContactPage::watermark) : page.get();
    }

    @Override
    public Days days(long number, int days, Moment moment) {
        requireSubscribers(List.of(number));
        requireWithin("days", days, 1, MAX_DAYS);
        requireHistory(moment);
        return freshness.search(moment, () -> countDays(number, days, moment), Days::watermark);
    }

    /** The look-up runs while T is being confirmed, so a hub is refused without any wait or read. */
    private Days countDays(long number, int days, Moment moment) {
        Subscribers counts = manySubscribers(List.of(number), moment);
        return dayCounter.count(counts.subscribers().getFirst(), days, markOf(counts));
    }

    @Override
    public Group group(List<Long> numbers, @Nullable LocalDate on, Moment moment) {
        requireSubscribers(numbers);
        requireHistory(moment);
        return freshness.search(
                moment, () -> groupLister.list(numbers, on, watermarks.resolve(moment)), Group::watermark);
    }

    @Override
    public Near near(List<Long> numbers, int limit, int maxContacts, Moment moment) {
        requireSubscribers(numbers);
        requireWithin("limit", limit, 1, MAX_LIMIT);
        requireWithin("max_contacts", maxContacts, 1, Integer.MAX_VALUE);
        requireHistory(moment);
        return freshness.search(moment, () -> searchNear(numbers, limit, maxContacts, moment), Near::watermark);
    }

    private Near searchNear(List<Long> numbers, int limit, int maxContacts, Moment moment) {
        List<Long> distinct = numbers.stream().distinct().toList();
        Supplier<long[]> guessed =
                nearSearch.guess(distinct, maxContacts, state.progress().watermark());
        Subscribers given = manySubscribers(distinct, moment);
        Moment same = new Moment(moment.local(), 0, given.watermark(), moment.timeoutMs());
        var question = new NearSearch.Question(
                given.subscribers(),
                limit,
                maxContacts,
                markOf(given).epoch(),
                guessed,
                others -> manySubscribers(others, same).subscribers());
        return new Near(given.watermark(), nearSearch.run(question));
    }

    private Mark markOf(Answer answer) {
        return new Mark(settings().epochAt(answer.watermark()), answer.watermark());
    }

    /** T as a default answer would have it now, also while the tallies disagree. Fails with NO_QUORUM. */
    public long watermark() {
        return watermarks.confirmedStamp();
    }

    public Contacts contacts() {
        return contacts;
    }

    @Override
    public Surges surgesOfPrefix(int windowS, int limit, long prefix, Moment moment) {
        Answers.requireWindowOfSurges(windowS);
        requireWithin("limit", limit, 1, MAX_RANKED);
        requireWithin("prefix", prefix, 0, Numbers.MAX);
        requireHistory(moment);
        return freshness.search(moment, () -> surgeFinder.top(windowS, limit, prefix, moment), Surges::watermark);
    }

    /** Like {@link #surges}, without the limits that clients have. */
    public Surges topSurges(int windowS, int limit, Moment moment) {
        return surgeFinder.top(windowS, limit, 0, moment);
    }

    @Override
    public Rings rings(int windowS, int limit, Moment moment) {
        requireWithin("window_s", windowS, 1, MAX_WINDOW_S);
        requireWithin("limit", limit, 1, MAX_LIMIT);
        long length = state.record().epochs(windowS * 1000L);
        return freshness.search(moment, () -> ringFinder.find(length, limit, moment), Rings::watermark);
    }

    @Override
    public History history(long number, int windowS, int points, Moment moment) {
        requireWithin("a subscriber", number, 0, Numbers.MAX);
        requireWithin("window_s", windowS, 1, Integer.MAX_VALUE);
        requireWithin("points", points, 1, MAX_POINTS);
        return freshness.lookUp(moment, () -> points(number, windowS, points, moment), History::watermark);
    }

    private History points(long number, int windowS, int points, Moment moment) {
        Mark exact = watermarks.resolve(moment);
        Mark mark = number == 0 ? roundedForGlobalCounts(exact) : exact;
        Retention retention = retention();
        long firstStamp = watermarks.firstStamp();
        List<Long> stamps = IntStream.range(0, points)
                .mapToObj(i -> mark.stamp() - windowS * 1000L * (points - 1 - i) / Math.max(1, points - 1))
                .filter(stamp -> stamp >= firstStamp)
                .map(stamp -> number == 0 ? retention.roundDown(stamp) : stamp)
                .map(stamp -> Math.max(stamp, firstStamp))
                .toList();
        List<Long> epochs = stamps.stream().map(settings()::epochAt).toList();
        List<Counts> counts = number == 0 ? global(epochs) : ofSubscriber(number, epochs);
        return new History(
                mark.stamp(),
                IntStream.range(0, stamps.size())
                        .mapToObj(i -> new Point(
                                stamps.get(i),
                                counts.get(i).triangles(),
                                counts.get(i).edges()))
                        .toList());
    }

    @Override
    public ExportPage export(ExportTable table, int limit, @Nullable String cursor, Moment moment) {
        requireWithin("limit", limit, 1, MAX_EXPORT_ROWS);
        return exporter.page(table, limit, cursor, moment);
    }

    @Override
    public ExportPage changes(@Nullable FeedPosition since, int limit, @Nullable String cursor, Moment moment) {
        requireWithin("limit", limit, 1, MAX_EXPORT_ROWS);
        return exporter.changes(since, limit, cursor, moment);
    }

    /** The record never changes in place, and an older one gives the same part. */
    @Override
    public int placeOf(long number) {
        ClusterRecord record = state.record();
        Part part = record.layout().tallyOf(number, state.homes(), record.seed());
        return part.duty() * record.layout().parts() + part.index();
    }

    private Mark roundedForGlobalCounts(Mark mark) {
        long stamp = Math.max(retention().roundDown(mark.stamp()), watermarks.firstStamp());
        return new Mark(settings().epochAt(stamp), stamp);
    }

    private Retention retention() {
        return new Retention(settings(), state.watermarkMillis());
    }

    private List<Counts> global(List<Long> epochs) {
        return tallies.global(Epochs.all(epochs));
    }

    private List<Counts> ofSubscriber(long number, List<Long> epochs) {
        return duties.subscribers(Epochs.all(epochs), List.of(number)).stream()
                .map(List::getFirst)
                .toList();
    }

    private Gather.Share<List<Subscriber>> shareOf(List<Long> numbers) {
        return epochs -> duties.subscribers(epochs, numbers).stream()
                .map(counts -> IntStream.range(0, numbers.size())
                        .mapToObj(i -> row(numbers.get(i), counts.get(i)))
                        .toList())
                .toList();
    }

    private Settings settings() {
        return state.record().settings();
    }

    private static Subscriber row(long number, Counts counts) {
        long contacts = counts.edges();
        double clustering = contacts < 2 ? 0 : 2.0 * counts.triangles() / ((double) contacts * (contacts - 1));
        return new Subscriber(number, counts.triangles(), contacts, clustering);
    }

    private static void requireSubscribers(List<Long> numbers) {
        requireWithin("the number of subscribers", numbers.size(), 0, MAX_SUBSCRIBERS);
        numbers.forEach(number -> requireWithin("a subscriber", number, 1, Numbers.MAX));
    }

    private static void requireWithin(String what, long value, long least, long most) {
        if (value < least || value > most) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, what + " must be from " + least + " to " + most + ", not " + value);
        }
    }
}
