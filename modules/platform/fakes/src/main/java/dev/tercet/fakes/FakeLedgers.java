package dev.tercet.fakes;

import dev.tercet.fakes.Links.Traffic;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process's ledger client. Each bookie is reached separately, so an entry may be on any of them. */
final class FakeLedgers implements Ledgers {
    private static final long TIMEOUT_MILLIS = 3_000;
    private static final long FSYNC_MICROS = 2_000;

    private final World world;
    private final Machine machine;
    private final FakeScheduler process;

    FakeLedgers(World world, Machine machine, FakeScheduler process) {
        this.world = world;
        this.machine = machine;
        this.process = process;
    }

    @Override
    public CompletableFuture<Writer> create(Author author, String... nodes) {
        List<Machine> hosts = Stream.of(nodes).map(world::machine).toList();
        // No bookie is asked. One that is down now will refuse appends to this ledger after it starts.
        return world.ensemble.agree(machine, process, () -> {
            long id = world.nextLedgerId();
            world.ledgerAuthors.put(id, author);
            hosts.forEach(host -> host.bookie.create(id));
            return new FakeWriter(id, hosts);
        });
    }

    @Override
    public CompletableFuture<List<Long>> leftBefore(Author author) {
        return world.ensemble.agree(
                machine,
                process,
                () -> world.ledgerAuthors.entrySet().stream()
                        .filter(ledger -> ledger.getValue().precedes(author))
                        .map(Map.Entry::getKey)
                        .toList());
    }

    @Override
    public CompletableFuture<Long> fence(String node, long ledger) {
        Machine host = world.machine(node);
        return ask(host, 0, () -> host.bookie.fence(ledger));
    }

    @Override
    public CompletableFuture<Entry> read(String node, long ledger, long entry) {
        Machine host = world.machine(node);
        return askToRead(host, () -> host.bookie.read(ledger, entry));
    }

    @Override
    public CompletableFuture<Long> countIntact(String node, long ledger, long firstEntry) {
        Machine host = world.machine(node);
        return askToRead(host, () -> host.bookie.countIntact(ledger, firstEntry));
    }

    private <T> CompletableFuture<T> askToRead(Machine host, Supplier<T> read) {
        return ask(host, 0, () -> {
            if (host.disk().fails(DiskOperation.OPEN) || host.disk().fails(DiskOperation.READ)) {
                throw new TercetException(ErrorCode.NO_REPLY, "the bookie on " + host.name() + " cannot read");
            }
            return read.get();
        });
    }

    @Override
    public CompletableFuture<Void> delete(long ledger) {
        return world.ensemble.agree(machine, process, () -> {
            world.ledgerAuthors.remove(ledger);
            world.machines().forEach(host -> host.bookie.delete(ledger));
            machine.deleted("ledger " + ledger);
            return null;
        });
    }

    private <T> CompletableFuture<T> ask(Machine host, int bytes, Supplier<T> operation) {
        CompletableFuture<T> result = Futures.within(process, TIMEOUT_MILLIS, ErrorCode.NO_REPLY, host.name());
        Runnable arrive = () -> {
            if (host.isUp() && host.runsBookie) {
                host.process.accept(() -> perform(host, operation, result));
            } else if (host.powered) {
                reply(
                        host,
                        0,
                        () -> Futures.fail(result, ErrorCode.NO_REPLY, "the bookie on " + host.name() + " is down"));
            }
        };
        if (process.isAlive()) {
            world.links.send(machine, host, Traffic.BULK, bytes, arrive);
        }
        return result;
    }

    private <T> void perform(Machine host, Supplier<T> operation, CompletableFuture<T> result) {
        try {
            T value = operation.get();
            int bytes = value instanceof Entry entry ? entry.bytes().length : 0;
            long syncMicros = value instanceof Entry ? 0 : host.disk().nextJournalSyncMicros();
            host.process.post(
                    syncMicros + world.loop.skewedMicros(FSYNC_MICROS),
                    () -> reply(host, bytes, () -> result.complete(value)));
        } catch (TercetException refusal) {
            reply(host, 0, () -> result.completeExceptionally(refusal));
        }
    }

    private void reply(Machine host, int bytes, Runnable outcome) {
        world.links.send(host, machine, Traffic.BULK, bytes, () -> process.accept(outcome));
    }

    private final class FakeWriter implements Writer {
        private record Pending(CompletableFuture<Void> done, List<Machine> awaited) {}

        private final long id;
        private final List<Machine> hosts;
        private final Deque<Pending> pending = new ArrayDeque<>();
        private long next;
        private long confirmed = -1;
        private @Nullable Throwable failure;
        private List<String> refusers = List.of();

        FakeWriter(long id, List<Machine> hosts) {
            this.id = id;
            this.hosts = hosts;
        }

        @Override
        public long id() {
            return id;
        }

        @Override
        public CompletableFuture<Void> append(byte[] entry) {
            if (entry.length > MAX_ENTRY_BYTES) {
                throw new IllegalArgumentException("an entry of " + entry.length + " bytes is too large");
            }
            if (failure != null) {
                return CompletableFuture.failedFuture(failure);
            }
            Pending append = new Pending(new CompletableFuture<>(), new ArrayList<>(hosts));
            pending.add(append);
            long number = next++;
            long confirmedWhenSent = confirmed;
            byte[] bytes = entry.clone();
            for (Machine host : hosts) {
                ask(host, bytes.length, () -> store(host, number, bytes, confirmedWhenSent))
                        .whenComplete((_, refusal) -> settle(append, host, refusal));
            }
            return append.done;
        }

        private Void store(Machine host, long number, byte[] bytes, long confirmedWhenSent) {
            if (host.drive.freeBytes() < bytes.length) {
                throw new TercetException(ErrorCode.NO_REPLY, "the bookie on " + host.name() + " is full");
            }
            if (host.disk().fails(DiskOperation.APPEND) || host.disk().fails(DiskOperation.SYNC)) {
                // A bookie that cannot write its journal stops, and its node starts it again.
                host.bookie.boot();
                throw new TercetException(ErrorCode.NO_REPLY, "the bookie on " + host.name() + " cannot write");
            }
            if (!host.bookie.append(id, number, bytes, confirmedWhenSent)) {
                throw new TercetException(ErrorCode.FENCED, "ledger " + id + " is fenced on " + host.name());
            }
            return null;
        }

        @Override
        public List<String> laggards() {
            return pending.isEmpty()
                    ? refusers
                    : pending.peek().awaited.stream().map(Machine::name).toList();
        }

        private void settle(Pending append, Machine host, Throwable refusal) {
            if (refusal != null) {
                refusers = failure == null ? List.of(host.name()) : refusers;
                fail(refusal);
            }
            append.awaited.remove(host);
            while (!pending.isEmpty() && pending.peek().awaited.isEmpty()) {
                confirmed++;
                pending.poll().done.complete(null);
            }
        }

        private void fail(Throwable cause) {
            failure = failure == null ? cause : failure;
            while (!pending.isEmpty()) {
                pending.poll().done.completeExceptionally(failure);
            }
        }

        @Override
        public void abandon() {
            fail(new TercetException(ErrorCode.NO_REPLY, "ledger " + id + " was abandoned"));
        }
    }
}
