package dev.tercet.cli;

import dev.tercet.backup.Backup;
import dev.tercet.backup.Location;
import dev.tercet.backup.Restore;
import dev.tercet.http.TokenIssuer;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The backup from which a new local cluster starts, if any. */
final class LocalRestore {
    @Option(
            names = "--restore",
            paramLabel = BackupCommand.LOCATION,
            description = "Start a new cluster from a backup.")
    private @Nullable String from;

    @Option(names = "--watermark", paramLabel = "STAMP", description = "Which backup. Default: the newest.")
    private @Nullable Long watermark;

    @Mixin
    private Scratch scratch;

    void requireNew(Path directory) {
        if (from != null && LocalCluster.exists(directory)) {
            throw new TercetException(
                    ErrorCode.CONFLICT, "there is a cluster in " + directory + "; restore into a new folder");
        }
    }

    /** Starts the cluster, from the backup if one is named. */
    LocalCluster up(Path directory, LocalShape shape, Output output) {
        if (from == null) {
            return shape.up(directory, false);
        }
        try (Location location = Location.of(from)) {
            Backup backup = BackupCommand.toRestore(location, watermark, output);
            output.note("Restoring the backup at "
                    + Words.watermark(backup.manifest().watermark()) + "...");
            return LocalCluster.up(
                    directory,
                    Restore.shaped(shape.topology(), backup),
                    shape.options(false),
                    (topology, dataFolders) -> {
                        Restore restore =
                                new Restore(backup, topology, new SecureRandom().nextLong(), scratch.folder(), null);
                        String issue = RestoreCommand.fill(restore, dataFolders, output);
                        TokenIssuer.loadOrCreate(directory.resolve("secrets")).adopt(issue);
                        output.note("The new cluster accepts only tokens that are created after this restore.");
                    });
        }
    }
}
