package dev.tercet.cli;

import dev.tercet.api.Moment;
import dev.tercet.api.Privacy;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.Lines;
import dev.tercet.reading.NumberingPlan;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "erase",
        description = "Erase subscribers: their edges, their triangles, and in time every byte of them.")
final class EraseCommand implements Callable<Integer> {
    /** Few enough for a URL. */
    static final int NUMBERS_AT_A_TIME = 400;

    /** A search through all subscribers is long, and must outlast a node's death. */
    private static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(2);

    private record Result(int subscribers, long stamp, long done) {}

    /** The erasures that a restored backup has not seen. */
    static final class Again {
        @Option(
                names = "--again",
                required = true,
                paramLabel = "LIST",
                description =
                        "After a restore, apply a list from 'tercet erasures --out'. Do it before ingest resumes.")
        private Path list;

        @Option(
                names = "--since",
                paramLabel = "STAMP",
                description =
                        "With --again: erasures that were done by then are applied only to the alerts. Default: the"
                                + " watermark of the backup that was restored.")
        private @Nullable Long since;

        /** No erasure after the restored backup may be passed over. Its watermark was rounded down by under a second. */
        long since(long restoredAt) {
            if (restoredAt == 0 && !Objects.equals(since, 0L)) {
                throw new TercetException(
                        ErrorCode.BAD_REQUEST,
                        "this cluster was not restored from a backup. To erase everybody on the list all the same, give --since 0");
            }
            if (since != null && since >= restoredAt + 1_000) {
                throw new TercetException(
                        ErrorCode.BAD_REQUEST,
                        "this cluster was restored from the backup at " + restoredAt + ", so --since " + since
                                + " would pass over erasures that it lacks. Leave --since out");
            }
            return Math.min(restoredAt, Objects.requireNonNullElse(since, restoredAt));
        }
    }

    @Parameters(paramLabel = "NUMBER", converter = SubscriberNumber.AsWritten.class)
    private List<Long> given = List.of();

    @Option(names = "--file", paramLabel = "FILE", description = "One number on each line, or - for standard input.")
    private @Nullable String file;

    @ArgGroup(exclusive = false)
    private @Nullable Again again;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        if (given.isEmpty() && file == null && again == null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "give numbers, --file or --again");
        }
        TercetClient client = target.client();
        List<Long> numbers = new ArrayList<>(given);
        if (file != null) {
            numbers.addAll(read(new InputFile(file)));
        }
        Set<Long> inUse = Set.of();
        if (again != null) {
            long since = again.since(client.identity().firstStamp());
            RepeatedErasures.Found found = new RepeatedErasures(
                            target.client(SEARCH_TIMEOUT), output, new ErasureFile(again.list).read())
                    .find(since);
            numbers.addAll(found.toErase());
            inUse = found.inUse();
        }
        Result result = erase(client, numbers.stream().distinct().toList());
        output.print(
                result,
                () -> result.subscribers == 0
                        ? "There is nobody to erase from the graph."
                        : "Subscribers erased: " + Words.number(result.subscribers)
                                + ". No count includes them from stamp " + result.done
                                + ".\n" + ErasuresCommand.WHAT_STAYS
                                + "\n`tercet erasures` says when the rest has left the disks.");
        if (!inUse.isEmpty()) {
            throw new TercetException(
                    ErrorCode.CONFLICT,
                    "the backup has edges or days of these numbers, although their erasures came before it. Either an erasure was"
                            + " lost with a lane's records, or the number was in use again. Some of the edges may be"
                            + " newer than the erasure, so they were left in the graph: " + inUse
                            + ". Erase those that are not in use with `tercet erase NUMBER`");
        }
        return 0;
    }

    /** Each order waits until the last has been counted, so that a long file cannot hold T back. */
    private Result erase(TercetClient client, List<Long> numbers) {
        Result result = new Result(0, 0, 0);
        List<String> missed = new ArrayList<>();
        for (List<Long> order : orders(numbers)) {
            if (result.subscribers > 0) {
                output.note(Words.number(result.subscribers) + " of " + Words.number(numbers.size()) + " are saved...");
                awaitWatermark(client, result.done);
            }
            int saved = result.subscribers + order.size();
            try {
                Privacy.Receipt receipt = client.erase(order);
                result = new Result(saved, result.stamp == 0 ? receipt.stamp() : result.stamp, receipt.end());
            } catch (TercetException e) {
                // The node has saved the order, and names the spellings that it left. The others must not wait for
                // that.
                if (e.code() != ErrorCode.CONFLICT || order.stream().allMatch(one -> NumberingPlan.saved(one) == one)) {
                    throw e;
                }
                missed.add(e.getMessage());
                result = new Result(saved, result.stamp, result.done);
            }
        }
        if (!missed.isEmpty()) {
            throw new TercetException(ErrorCode.CONFLICT, String.join("\n", missed));
        }
        return result;
    }

    /** The spellings of one number go together, since the node would otherwise miss one of them. */
    private static List<List<Long>> orders(List<Long> numbers) {
        return numbers.stream()
                .collect(Collectors.groupingBy(NumberingPlan::saved, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .gather(Gatherers.windowFixed(NUMBERS_AT_A_TIME))
                .map(people -> people.stream().flatMap(List::stream).toList())
                .toList();
    }

    /** Gives up only if T stands still. */
    private static void awaitWatermark(TercetClient client, long stamp) {
        for (long seen = client.count(Moment.LATEST).watermark(); seen < stamp; ) {
            seen = client.count(Moment.atLeast(seen + 1)).watermark();
        }
    }

    /** The whole file is checked before anybody is erased. */
    private static List<Long> read(InputFile input) throws IOException {
        List<Long> numbers = new ArrayList<>();
        try (InputStream bytes = input.decompress(input.openRaw(), true)) {
            Lines lines = new Lines(input, bytes);
            for (String line; (line = lines.beginRow()) != null; ) {
                try {
                    if (!line.isBlank()) {
                        numbers.add(new SubscriberNumber.AsWritten().convert(line.strip()));
                    }
                } catch (TypeConversionException e) {
                    throw input.badRecord("line " + lines.rowLine() + ": " + e.getMessage());
                }
            }
        }
        return numbers;
    }
}
