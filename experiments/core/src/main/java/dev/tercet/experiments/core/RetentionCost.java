package dev.tercet.experiments.core;

import dev.tercet.graph.Valuation;
import dev.tercet.graph.Arrivals;
import dev.tercet.model.Build;
import dev.tercet.model.Dates;
import dev.tercet.graph.Agenda;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Changes;
import dev.tercet.graph.Duty;
import dev.tercet.graph.FileIdentity;
import dev.tercet.graph.Forgetting;
import dev.tercet.graph.Grouping;
import dev.tercet.graph.HalfEpoch;
import dev.tercet.graph.Message;
import dev.tercet.graph.PageCache;
import dev.tercet.graph.PageReader;
import dev.tercet.graph.Pass;
import dev.tercet.graph.Rewrite;
import dev.tercet.graph.Shard;
import dev.tercet.graph.ShardFile;
import dev.tercet.graph.ShardGroup;
import dev.tercet.graph.ShardWriter;
import dev.tercet.graph.Sharding;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * {@code RetentionCost SECONDS}: one part on one thread takes 100,000 records a second for six minutes, with that
 * retention. One record in 20 is a new edge, and the others repeat one of the last minute's. Files are in memory, and
 * every shard is rewritten once a minute.
 */
public final class RetentionCost implements Forgetting.Team {
    private static final int EPOCH_RECORDS = 10_000;
    private static final int EPOCH_NEW = EPOCH_RECORDS / 20;
    private static final int MINUTE = 600;
    private static final int SHARDS = 12;
    private static final int COMMUNITY = 64;
    private static final int EDGES_PER_COMMUNITY = 1_000;

    private final Grouping grouping = Grouping.ofParts(new Sharding(CoreRate.SEED, SHARDS), 1);
    private final List<List<byte[]>> files = new ArrayList<>();
    private final PageReader reader = batch -> batch.forEach(
            read -> read.into().copyFrom(MemorySegment.ofArray(files.get(read.file()).get(read.page()))));
    private final List<Shard> shards = new ArrayList<>();
    private final ShardGroup group;
    private long loggedBytes;

    private RetentionCost() {
        Duty duty = new Duty(CoreRate.HOMES, CoreRate.PLAN, 0);
        PageCache cache = new PageCache(reader, 256 << 20);
        for (int shard = 0; shard < SHARDS; shard++) {
            List<byte[]> pages = new ArrayList<>();
            new ShardWriter(new FileIdentity(grouping.sharding(), shard, 0, 0), pages::add).finish();
            shards.add(new Shard(open(pages, shard), cache));
        }
        group = new ShardGroup(grouping, 0, duty, shards);
    }

    public static void main(String[] args) {
        new RetentionCost().run(Long.parseLong(args[0]));
    }

    private void run(long seconds) {
        Calendar calendar = new Calendar(RetentionPolicy.first(seconds, 0), Settings.DEFAULT, grouping);
        SplittableRandom random = new SplittableRandom(1);
        Agenda agenda = Agenda.EMPTY;
        long cpuNanos = 0;
        long edges = 0;
        for (int epoch = 1; epoch <= 6 * MINUTE; epoch++) {
            Edges records = records(epoch, random);
            long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            Forgetting forgetting = new Forgetting(this, calendar, agenda, epoch, List.of(), Build.FORMAT);
            edges += forgetting.depart().edges();
            Pass.Outcome arrivals = forgetting.arrive(Arrivals.of(Dates.of(calendar.stampOf(epoch)), 1, _ -> records));
            forgetting.finish(arrivals.changes());
            agenda = forgetting.agenda();
            edges += arrivals.credits().edges();
            if (epoch % (MINUTE / SHARDS) == 0) {
                rewrite(epoch / (MINUTE / SHARDS) % SHARDS, epoch);
            }
            cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
            if (epoch % MINUTE == 0) {
                double count = (double) MINUTE * EPOCH_RECORDS;
                System.out.printf(
                        Locale.ROOT,
                        "retention %d s, minute %d: %.2f us and %.1f logged bytes a record; %,d edges; files %.1f MB, deltas %.1f MB%n",
                        seconds,
                        epoch / MINUTE,
                        cpuNanos / 1e3 / count,
                        loggedBytes / count,
                        edges,
                        shards.stream().mapToLong(shard -> shard.file().pages()).sum() * PageReader.PAGE_BYTES / 1e6,
                        shards.stream().mapToLong(Shard::deltaBytes).sum() / 1e6);
                cpuNanos = loggedBytes = 0;
            }
        }
    }

    private static Edges records(int epoch, SplittableRandom random) {
        Edges records = new Edges(EPOCH_RECORDS);
        long made = (long) epoch * EPOCH_NEW;
        for (int i = 0; i < EPOCH_RECORDS; i++) {
            long edge = made - 1 - (i < EPOCH_NEW ? i : random.nextLong(Math.min(made, (long) MINUTE * EPOCH_NEW)));
            long hash = Numbers.hash(edge, 1) >>> 1;
            long a = member(edge / EDGES_PER_COMMUNITY, hash % COMMUNITY);
            long b = member(edge / EDGES_PER_COMMUNITY, hash / COMMUNITY % COMMUNITY);
            if (a != b) {
                records.add(Math.min(a, b), Math.max(a, b));
            }
        }
        return records;
    }

    private static long member(long community, long index) {
        return 47_000_000_000L + (Numbers.hash(community * COMMUNITY + index, 2) >>> 1) % 1_000_000_000;
    }

    private void rewrite(int index, long epoch) {
        Shard shard = shards.get(index);
        List<byte[]> pages = new ArrayList<>();
        shard.freeze(epoch);
        Rewrite rewrite = shard.rewrite(reader, pages::add, Dates.UNFADED);
        for (boolean more = true; more; ) {
            more = rewrite.advance();
        }
        files.set(shard.file().handle(), List.of());
        shard.install(open(pages, index));
    }

    private ShardFile open(List<byte[]> pages, int shard) {
        files.add(pages);
        return ShardFile.open(
                reader, files.size() - 1, (long) pages.size() * PageReader.PAGE_BYTES, grouping.sharding(), shard);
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
    public Pass.Outcome pass(HalfEpoch half, Valuation valuation, Function<ShardGroup, Pass.Share> share) {
        Pass pass = group.begin(half, valuation);
        List<Message> messages = pass.deduplicate(share.apply(group));
        while (!messages.isEmpty()) {
            messages = pass.exchange(messages);
        }
        return pass.finish();
    }

    @Override
    public void apply(List<Changes> changes) {
        for (Changes some : changes) {
            shards.get(some.shard()).apply(some);
            loggedBytes += some.encode().length;
        }
    }
}
