package dev.tercet.cli;

import dev.tercet.backup.Backup;
import dev.tercet.backup.Location;
import dev.tercet.backup.Manifest;
import dev.tercet.backup.Restore;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Fill a new node's data folder from a backup. Run it for every node, and then start them.")
final class RestoreCommand implements Callable<Void> {
    private record Result(long watermark, long triangles, long edges) {}

    @Option(names = "--from", required = true, paramLabel = BackupCommand.LOCATION, description = "Holds the backups.")
    private String from;

    @Option(names = "--watermark", paramLabel = "STAMP", description = "Which backup. Default: the newest.")
    private @Nullable Long watermark;

    @Mixin
    private NewFolders.OneNode node;

    // With it a machine reads only about what it keeps. It is off since it needs a place that every machine may write
    // to. Turn it on beyond some tens of machines (journal/backup-by-parts.md).
    @Option(
            names = "--exchange",
            paramLabel = BackupCommand.LOCATION,
            description = "A place that all machines can write to, so that none need read the whole backup.")
    private @Nullable String exchange;

    @Option(
            names = "--seed-file",
            required = true,
            paramLabel = "FILE",
            description = "16 random hexadecimal digits, the same for every node, as from 'openssl rand -hex 8'.")
    private Path seedFile;

    @Mixin
    private Scratch scratch;

    @Mixin
    private Output output;

    @Override
    public Void call() throws IOException {
        String digits = Files.readString(seedFile).strip();
        if (!digits.matches("\\p{XDigit}{16}")) {
            throw new TercetException(ErrorCode.BAD_REQUEST, seedFile + " must hold 16 hexadecimal digits");
        }
        Topology topology = TopologyFile.read(node.config);
        try (Location location = Location.of(from);
                Location shared = exchange == null ? null : Location.of(exchange)) {
            Backup backup = BackupCommand.toRestore(location, watermark, output);
            fill(
                    new Restore(
                            backup,
                            Restore.shaped(topology, backup),
                            Long.parseUnsignedLong(digits, 16),
                            scratch.folder(),
                            shared),
                    node.folder(),
                    output);
            output.note("The new cluster accepts only new tokens. Name it to `tercet token create` for the first one.");
            Manifest manifest = backup.manifest();
            output.print(
                    new Result(manifest.watermark(), manifest.triangles(), manifest.edges()),
                    () -> node.data + " holds its share of the backup at " + Words.watermark(manifest.watermark())
                            + ". Start the nodes once every one of them has been restored.");
        }
        return null;
    }

    /**
     * Returns what {@link Restore#onto} does.
     *
     * @param dataFolders by the names of their nodes
     */
    static String fill(Restore restore, Map<String, Path> dataFolders, Output output) throws IOException {
        restore.notes().forEach(output::note);
        AtomicReference<String> issue = new AtomicReference<>();
        NewFolders.fill(
                dataFolders,
                output,
                (disks, scheduler, progress) -> issue.set(restore.onto(disks, scheduler, progress)));
        return Objects.requireNonNull(issue.get());
    }
}
