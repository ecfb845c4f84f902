import dev.tercet.graph.*;
import dev.tercet.jvm.FileDisk;
import dev.tercet.model.*;
import dev.tercet.platform.Disk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Times one part's epochs at the real size's rates, on a real disk. It is a duty of one part, with no hubs and no network. */
final class PartCost implements Forgetting.Team, PageReader {
    private static final int PEOPLE = 6_000_000;
    private static final int SHIFTS = 33;
    private static final int SHARDS = 32;
    private static final int EPOCHS_A_STEP = 5;
    private static final long FIRST = 720_000_000;
    private static final long WHOLE_PAGE_BYTES = 128 << 20;
    private static final Settings SETTINGS = Settings.DEFAULT.withEpochs(2_500, 1);
    private static final int TODAY = Dates.of(SETTINGS.stampOf(FIRST));
    private static final Sharding SHARDING = new Sharding(7, SHARDS);
    private static final Grouping GROUPING = Grouping.ofParts(SHARDING, 1);

    /** A cell has 23,000 edges, of which a quarter are due. */
    private static final Calendar CALENDAR = new Calendar(
            new RetentionPolicy(List.of(new RetentionPolicy.Era(648_000, FIRST, 0, new RetentionPolicy.Pace(270, 32), true, 0))),
            SETTINGS,
            GROUPING);

    private final int[] shifts = new SplittableRandom(1).ints(1, PEOPLE / 2).distinct().limit(SHIFTS).toArray();
    private final FileDisk disk;
    private final List<Disk.File> files = new ArrayList<>();
    private final List<Shard> shards = new ArrayList<>();
    private final List<PageCache> caches = new ArrayList<>();
    private final Workers workers = new Workers(4);
    private final Map<String, List<Double>> figures = new TreeMap<>();
    private ShardGroup group;
    private String half = "";

    private PartCost(Path folder) {
        disk = new FileDisk(folder);
        IntStream.range(0, SHARDS).forEach(shard -> files.add(disk.open("graphs/0-0/shards/" + shard)));
        long[] people = files.getLast().size() > 0
                ? new long[0]
                : LongStream.range(0, PEOPLE).map(person -> SHARDING.key(number((int) person))).sorted().toArray();
        IntStream.range(0, people.length == 0 ? 0 : SHARDS).parallel().forEach(shard -> write(shard, people));
    }

    /** Its arguments are a folder, the records in an epoch, and some of the modes {@code cold}, {@code halved} and {@code early}. */
    public static void main(String[] arguments) {
        PartCost part = new PartCost(Path.of(arguments[0]));
        for (int i = 2; i < arguments.length; i++) {
            part.run(arguments[i], Integer.parseInt(arguments[1]));
        }
    }

    private void run(String mode, int records) {
        open(!mode.equals("cold"));
        SplittableRandom random = new SplittableRandom(2);
        Agenda agenda = Agenda.EMPTY;
        for (int batch = 0; batch < 25 * EPOCHS_A_STEP; batch++) {
            long epoch = FIRST + batch / EPOCHS_A_STEP;
            if (batch == 5 * EPOCHS_A_STEP) {
                figures.clear();
            }
            Edges edges = records(random, records);
            Forgetting forgetting = new Forgetting(this, CALENDAR, agenda, epoch, List.of(), Build.FORMAT);
            if (batch % EPOCHS_A_STEP == 0) {
                time("before a step", () -> scout(Forecast.ofSweep(CALENDAR, epoch - 1, epoch), mode.equals("early")));
                half = "step";
                time(half, () -> note("departures", -forgetting.depart().edges()));
            }
            if (mode.equals("early")) {
                time("before records", () -> scout(Forecast.ofRecords(GROUPING, () -> edges), true));
            }
            half = "records";
            time(half, () -> forgetting.finish(forgetting.arrive(Arrivals.of(TODAY, 1, _ -> edges)).changes()));
            agenda = forgetting.agenda();
        }
        System.out.println(mode + ", medians:");
        figures.forEach((name, values) -> System.out.printf(" %s %.1f;", name, values.stream().sorted().toList().get(values.size() / 2)));
        System.out.println();
        shards.forEach(Shard::close);
        caches.forEach(PageCache::close);
    }

    private void open(boolean halves) {
        shards.clear();
        caches.clear();
        IntStream.range(0, 8).forEach(_ -> caches.add(new PageCache(this, WHOLE_PAGE_BYTES / 8)));
        for (int shard = 0; shard < SHARDS; shard++) {
            shards.add(new Shard(ShardFile.open(this, shard, files.get(shard).size(), SHARDING, shard), caches.get(shard / 4)));
        }
        long began = System.nanoTime();
        new Workers(2).forEach(SHARDS, shard -> {
            for (int step = 0; step < 6; step++) {
                shards.get(shard).resizeHalfPages(files.get(shard).size() * 3 / 4);
                for (Optional<Halving> next; halves && (next = shards.get(shard).nextHalving(512)).isPresent(); ) {
                    next.get().make(this);
                    next.get().install();
                }
            }
        });
        long bytes = files.stream().mapToLong(Disk.File::size).sum();
        System.out.printf("%d MB, ready in %.1f s%n", bytes >> 20, (System.nanoTime() - began) / 1e9);
        Homes homes = new Homes(Topology.halvard(), 7);
        Plan plan = new Plan(
                Collections.nCopies(Regions.triples(homes.regions()), 0), List.of(), Collections.nCopies(homes.regions(), 0), List.of());
        group = new ShardGroup(GROUPING, 0, new Duty(homes, plan, 0), shards, workers);
    }

    private void scout(Forecast forecast, boolean reads) {
        while (forecast.advance(group)) {}
        for (RowFetch fetch = forecast.ownRows(); reads && fetch.advance(group); ) {}
    }

    private void time(String name, Runnable work) {
        long began = System.nanoTime();
        long reads = caches.stream().mapToLong(PageCache::reads).sum();
        work.run();
        note(name + " ms", (System.nanoTime() - began) / 1e6);
        note(name + " pages", caches.stream().mapToLong(PageCache::reads).sum() - reads);
    }

    private void note(String name, double value) {
        figures.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    }

    /** One in twenty is new. */
    private Edges records(SplittableRandom random, int count) {
        Edges edges = new Edges(count);
        while (edges.size() < count) {
            int person = random.nextInt(PEOPLE);
            boolean isNew = random.nextInt(20) == 0;
            long one = number(person);
            long other = number((person + (isNew ? random.nextInt(1, PEOPLE) : shifts[random.nextInt(SHIFTS)])) % PEOPLE);
            if (isNew || !isSilent(one, other)) {
                edges.add(Math.min(one, other), Math.max(one, other));
            }
        }
        return edges;
    }

    private void write(int shard, long[] keys) {
        ShardWriter writer = new ShardWriter(
                new FileIdentity(SHARDING, shard, -1, FIRST - 1), page -> files.get(shard).append(page, 0, page.length));
        Dates kept = Dates.keptAt(SETTINGS.stampOf(FIRST));
        for (long key : Arrays.stream(keys).filter(key -> SHARDING.shardOfKey(key) == shard).toArray()) {
            long own = SHARDING.number(key);
            int person = (int) ((own - 47_000_000_000L) / 150);
            long[] row = Arrays.stream(shifts)
                    .flatMap(shift -> IntStream.of((person + shift) % PEOPLE, (person + PEOPLE - shift) % PEOPLE))
                    .mapToLong(PartCost::number)
                    .sorted()
                    .toArray();
            for (long other : row) {
                long dice = Numbers.hash(own + other, 3) >>> 1;
                long seen = isSilent(own, other) ? 0 : FIRST - 2 - dice % 100_000;
                writer.add(key, other, CALENDAR.firstValueOf(key, other, seen, kept.fade(TODAY - (int) (dice % (30 * Dates.DAY)))));
            }
        }
        writer.finish();
        files.get(shard).sync();
    }

    private static boolean isSilent(long one, long other) {
        return (Numbers.hash(one + other, 5) & 3) == 0;
    }

    private static long number(int person) {
        return 47_000_000_000L + 150L * person + (Numbers.hash(person, 1) >>> 1) % 150;
    }

    @Override
    public void read(List<Read> batch) {
        var done = disk.tryRead(batch.stream()
                .map(read -> new Disk.Block(files.get(read.file()), (long) read.page() * PAGE_BYTES, read.into()))
                .toList());
        if (done.cardinality() != batch.size()) {
            throw new IllegalStateException("this needs io_uring and direct reads");
        }
    }

    @Override
    public <T> T compute(Function<ShardGroup, T> work) {
        return work.apply(group);
    }

    @Override
    public List<byte[]> swap(List<byte[]> messages) {
        return messages;
    }

    @Override
    public Pass.Outcome pass(HalfEpoch halfEpoch, Valuation valuation, Function<ShardGroup, Pass.Share> share) {
        Pass pass = group.begin(halfEpoch, valuation);
        Pass.Share taken = timed("find", () -> share.apply(group));
        List<Message> messages = timed("offer", () -> pass.deduplicate(taken));
        while (!messages.isEmpty()) {
            List<Message> sent = messages;
            messages = timed("intersect", () -> pass.exchange(sent));
        }
        return timed("finish", pass::finish);
    }

    @Override
    public void apply(List<Changes> changes) {
        if (changes.size() > 4) {
            timed("apply", () -> {
                workers.forEach(SHARDS, shard -> changes.stream().filter(some -> some.shard() == shard).forEach(shards.get(shard)::apply));
                return true;
            });
        } else {
            changes.forEach(some -> shards.get(some.shard()).apply(some));
        }
    }

    private <T> T timed(String stage, java.util.function.Supplier<T> work) {
        long began = System.nanoTime();
        T result = work.get();
        note(half + "/" + stage, (System.nanoTime() - began) / 1e6);
        return result;
    }
}
