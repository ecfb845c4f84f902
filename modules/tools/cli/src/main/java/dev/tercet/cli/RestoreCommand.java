package dev.tercet.cli;

import dev.tercet.backup.Backup;
import dev.tercet.backup.Location;
import dev.tercet.backup.Manifest;
import dev.tercet.backup.Restore;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.node.DataFolder;
import dev.tercet.platform.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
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

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The new cluster's, of any shape.")
    private Path config;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "Which of its nodes this is.")
    private String name;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "That node's empty data folder.")
    private Path data;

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
        Topology topology = TopologyFile.read(config);
        try (Location location = Location.of(from)) {
            Backup backup = BackupCommand.toRestore(location, watermark, output);
            fill(
                    new Restore(backup, topology, Long.parseUnsignedLong(digits, 16), scratch.folder()),
                    Map.of(name, data),
                    output);
            Manifest manifest = backup.manifest();
            output.print(
                    new Result(manifest.watermark(), manifest.triangles(), manifest.edges()),
                    () -> data + " holds its share of the backup at " + Words.watermark(manifest.watermark())
                            + ". Start the nodes once every one of them has been restored.");
        }
        return null;
    }

    /** @param dataFolders by the names of their nodes */
    static void fill(Restore restore, Map<String, Path> dataFolders, Output output) throws IOException {
        long then = restore.backup().manifest().retentionS();
        long now = restore.topology().settings().retentionS();
        if (then != now) {
            output.note("The backup's cluster had retention_s = " + then + ", but the new one will have " + now + ".");
        }
        output.note("The new cluster accepts only tokens that are created after this restore.");
        if (now > 0) {
            output.note(
                    "With retention on, T goes through the time since the backup step by step, which takes minutes for each day.");
        }
        List<DataFolder> locked = new ArrayList<>();
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Map<String, Disk> disks = new TreeMap<>();
            for (Map.Entry<String, Path> node : dataFolders.entrySet()) {
                locked.add(new DataFolder(node.getValue()));
                disks.put(node.getKey(), locked.getLast().disk());
            }
            BackupCommand.showing(output, progress -> restore.onto(disks, scheduler, progress));
        } finally {
            for (DataFolder folder : locked) {
                folder.close();
            }
        }
    }
}
