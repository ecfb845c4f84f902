package dev.tercet.simulation;

import dev.tercet.feed.Chunk;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Sections;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Ledgers;
import dev.tercet.platform.Network;
import dev.tercet.platform.Network.Inbound;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.tally.TallyCalls;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;

/** Bugs planted between an engine and its platform, so that production code needs no switch for them. */
final class PlantedBugs {
    private PlantedBugs() {}

    /** A reader that reconnects to a feed of credits is handed the last ones again, along with the next. */
    static Platform doubleCountOnReplay(Platform platform) {
        return tamperWithFeeds(platform, "credits", new Replayer());
    }

    /** A tally is asked about the epoch before the one that the answer names. No replica can notice that. */
    static Platform answerFromAnEarlierEpoch(Platform platform) {
        return platform.withNetwork(proxy(Network.class, (method, arguments) -> {
            if (method.getName().equals("call") && arguments[2] instanceof TallyCalls.AskGlobal ask) {
                List<Long> earlier = ask.epochs().ascending().stream()
                        .map(epoch -> Math.max(0, epoch - 1))
                        .toList();
                arguments[2] = new TallyCalls.AskGlobal(
                        ask.part(), new TallyCalls.Epochs(earlier, ask.epochs().required()));
            }
            return method.invoke(platform.network(), arguments);
        }));
    }

    private static final class Replayer implements BiFunction<String, Inbound<Chunk>, LongFunction<Chunk>> {
        private final Map<String, byte[]> lastPayloads = new HashMap<>();

        @Override
        public LongFunction<Chunk> apply(String feed, Inbound<Chunk> stream) {
            Deque<byte[]> replayed = new ArrayDeque<>();
            Optional.ofNullable(lastPayloads.get(feed)).ifPresent(replayed::add);
            return timeoutMillis -> {
                Chunk chunk = stream.next(timeoutMillis);
                List<Chunk.Item> items = new ArrayList<>(chunk.items());
                if (!items.isEmpty()) {
                    lastPayloads.put(feed, items.getLast().payload());
                }
                if (!items.isEmpty() && !replayed.isEmpty()) {
                    Chunk.Item first = items.getFirst();
                    items.set(
                            0,
                            new Chunk.Item(
                                    first.epoch(),
                                    Sections.select(List.of(replayed.poll(), first.payload()), Sections.ALL)));
                }
                return new Chunk(chunk.through(), items);
            };
        }
    }

    /** A reader that hears nothing from a feed takes it that there was nothing to hear. */
    static Platform advanceByTimeout(Platform platform, Settings settings) {
        return tamperWithFeeds(platform, "", (_, stream) -> new LongFunction<>() {
            /** Summed, since a reader may sit out one silence in many short waits. */
            private long silentMillis;

            @Override
            public Chunk apply(long timeoutMillis) {
                long sinceMillis = platform.scheduler().monotonicMillis();
                try {
                    Chunk chunk = stream.next(timeoutMillis);
                    silentMillis = 0;
                    return chunk;
                } catch (TercetException silence) {
                    silentMillis += platform.scheduler().monotonicMillis() - sinceMillis;
                    if (silentMillis < 1_000) {
                        throw silence;
                    }
                    silentMillis = 0;
                    return Chunk.empty(settings.epochAt(platform.scheduler().wallMillis() - 500));
                }
            }
        });
    }

    /** An append counts as done once it is on its way to the local bookie, whatever becomes of the second copy. */
    static Platform acknowledgeAfterOneCopy(Platform platform) {
        Ledgers hasty = intercept(
                Ledgers.class,
                platform.ledgers(),
                "create",
                (_, creating) -> ((CompletableFuture<?>) creating)
                        .thenApply(writer -> intercept(
                                Ledgers.Writer.class,
                                (Ledgers.Writer) writer,
                                "append",
                                (_, appending) -> hurry((CompletableFuture<?>) appending))));
        return with(platform, platform.network(), hasty);
    }

    /** Files are never synced, so whatever is deleted because they are durable was the last copy. */
    static Platform skipSyncs(Platform platform) {
        return platform.withDisk(
                intercept(Disk.class, platform.disk(), "open", (_, file) -> new UnsyncedFile((Disk.File) file)));
    }

    /** A file that is taken from the twin never gets its name, although the old one is deleted and the log is trimmed. */
    static Platform loseTakenFiles(Platform platform) {
        return platform.withDisk(proxy(
                Disk.class,
                (method, arguments) -> method.getName().equals("rename")
                                && arguments[0].toString().endsWith(".take")
                        ? null
                        : method.invoke(platform.disk(), arguments)));
    }

    /** No file can be taken from the twin, so storing replicas keep waking to write their own. */
    static Platform refuseTakenFiles(Platform platform) {
        return platform.withDisk(proxy(Disk.class, (method, arguments) -> {
            if (method.getName().equals("open") && arguments[0].toString().endsWith(".take")) {
                throw new TercetException(ErrorCode.DISK_FULL, "planted");
            }
            return method.invoke(platform.disk(), arguments);
        }));
    }

    private record UnsyncedFile(Disk.File file) implements Disk.File {
        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            file.append(bytes, offset, length);
        }

        @Override
        public byte[] read(long offset, int length) {
            return file.read(offset, length);
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {
            file.close();
        }
    }

    private static CompletableFuture<?> hurry(CompletableFuture<?> appending) {
        return appending.isDone() ? appending : CompletableFuture.completedFuture(null);
    }

    @SuppressWarnings("unchecked")
    private static Platform tamperWithFeeds(
            Platform platform, String kind, BiFunction<String, Inbound<Chunk>, LongFunction<Chunk>> tamper) {
        Network network = intercept(Network.class, platform.network(), "open", (arguments, opened) -> {
            String feed = arguments[2].toString().replaceAll(", after=.*", "");
            if (((Rpc<?, ?>) arguments[1]).reply() != Chunk.class || !feed.contains(kind)) {
                return opened;
            }
            Inbound<Chunk> stream = (Inbound<Chunk>) opened;
            LongFunction<Chunk> next = tamper.apply(feed, stream);
            return new Inbound<Chunk>() {
                @Override
                public Chunk next(long timeoutMillis) {
                    return next.apply(timeoutMillis);
                }

                @Override
                public void close() {
                    stream.close();
                }
            };
        });
        return with(platform, network, platform.ledgers());
    }

    /** The real thing, but with the result of one method replaced. */
    private static <T> T intercept(Class<T> type, T real, String name, BiFunction<Object[], Object, Object> replace) {
        return proxy(type, (method, arguments) -> {
            Object result = method.invoke(real, arguments);
            return method.getName().equals(name) ? replace.apply(arguments, result) : result;
        });
    }

    private interface Call {
        Object run(Method method, Object[] arguments) throws ReflectiveOperationException;
    }

    private static <T> T proxy(Class<T> type, Call call) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return call.run(method, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    private static Platform with(Platform platform, Network network, Ledgers ledgers) {
        return platform.withNetwork(network).withLedgers(ledgers);
    }
}
