package dev.tercet.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A duty of several groups. Each has a thread, but they compute in turn, since they share a cache. */
final class Together {
    /** One group's way to the others. */
    final class Member implements Forgetting.Team {
        final int index;
        Agenda agenda = Agenda.EMPTY;
        /** The entries and ages that it has changed in the last {@link #each}. */
        int changed;

        /** In that time. */
        int rounds;

        /** The most edges that it has taken into any one pass. */
        int largestPass;

        /** Is shown every message that it sends. */
        Consumer<byte[]> witness = _ -> {};

        private Member(int index) {
            this.index = index;
        }

        @Override
        public <T> T compute(Function<ShardGroup, T> work) {
            synchronized (replica) {
                int each = grouping.shardsPerGroup();
                return work.apply(new ShardGroup(
                        grouping, index, duty, replica.shards.subList(index * each, (index + 1) * each)));
            }
        }

        @Override
        public List<byte[]> swap(List<byte[]> messages) {
            rounds++;
            messages.forEach(witness);
            sent.set(index, messages);
            awaitOthers();
            List<byte[]> received = IntStream.range(0, sent.length())
                    .mapToObj(sender -> sent.get(sender).get(index))
                    .toList();
            awaitOthers();
            return received;
        }

        @Override
        public Pass.Outcome pass(HalfEpoch half, Valuation valuation, Function<ShardGroup, Pass.Share> share) {
            Pass pass = compute(group -> group.begin(half, valuation));
            List<Message> messages = compute(group -> {
                Pass.Share taken = share.apply(group);
                largestPass = Math.max(largestPass, taken.records().size());
                return pass.deduplicate(taken);
            });
            while (!messages.isEmpty()) {
                List<Message> received = swap(
                                messages.stream().map(Message::encode).toList())
                        .stream()
                        .map(Message::decode)
                        .toList();
                messages = compute(_ -> pass.exchange(received));
            }
            return compute(_ -> pass.finish());
        }

        @Override
        public void apply(List<Changes> changes) {
            synchronized (replica) {
                changes.forEach(some -> replica.shards.get(some.shard()).apply(Changes.decode(some.encode())));
                changes.forEach(some -> replica.log.add(some.encode()));
                changed += changes.stream().mapToInt(Changes::size).sum();
            }
        }
    }

    final Replica replica;
    final List<Member> members;
    Duty duty;

    private final Grouping grouping;
    private final Phaser round;
    private final AtomicReferenceArray<List<byte[]>> sent;

    Together(Replica replica, Grouping grouping, Duty duty) {
        this.replica = replica;
        this.grouping = grouping;
        this.duty = duty;
        this.members =
                IntStream.range(0, grouping.groups()).mapToObj(Member::new).toList();
        this.round = new Phaser(grouping.groups());
        this.sent = new AtomicReferenceArray<>(grouping.groups());
    }

    /** Runs the same steps in every group, and returns what each gave. */
    <T> List<T> each(Function<Member, T> steps) {
        List<CompletableFuture<T>> running = new ArrayList<>();
        for (Member member : members) {
            member.changed = member.rounds = 0;
            running.add(CompletableFuture.supplyAsync(() -> steps.apply(member), Thread::startVirtualThread)
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            round.forceTermination();
                        }
                    }));
        }
        return running.stream().map(CompletableFuture::join).toList();
    }

    private void awaitOthers() {
        if (round.arriveAndAwaitAdvance() < 0) {
            throw new IllegalStateException("another group has failed");
        }
    }
}
