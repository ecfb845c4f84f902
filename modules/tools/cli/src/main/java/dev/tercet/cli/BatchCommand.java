package dev.tercet.cli;

import dev.tercet.api.Ingest;
import dev.tercet.client.TercetClient;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "batch", description = "Show whether a batch was saved.")
final class BatchCommand implements Callable<Void> {
    /** @param through for a batch that is not saved: it can no longer be saved with this stamp or an earlier one */
    private record Result(
            boolean saved, @Nullable Long stamp, @Nullable Long through) {}

    @Parameters(index = "0", paramLabel = "SITE", description = "The site that it was sent to.")
    private String site;

    @Parameters(index = "1", paramLabel = "PRODUCER")
    private String producer;

    @Parameters(index = "2", paramLabel = "SEQUENCE")
    private long sequence;

    @Option(
            names = "--not-after",
            paramLabel = "STAMP",
            description = "The latest not_after that it was sent with. Waits until the answer is final.")
    private @Nullable Long notAfter;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Void call() {
        switch (fate(target.client())) {
            case Ingest.Saved(long stamp) ->
                output.print(new Result(true, stamp, null), () -> "saved with the stamp " + stamp);
            case Ingest.Unsaved(long through) ->
                output.print(
                        new Result(false, null, through),
                        () -> "not saved, and no attempt with a not_after of " + through + " or less can save it");
        }
        return null;
    }

    private Ingest.Fate fate(TercetClient client) {
        if (notAfter == null) {
            return client.lookUp(site, producer, sequence);
        }
        OptionalLong stamp = client.settle(site, producer, sequence, notAfter);
        return stamp.isPresent() ? new Ingest.Saved(stamp.getAsLong()) : new Ingest.Unsaved(notAfter);
    }
}
