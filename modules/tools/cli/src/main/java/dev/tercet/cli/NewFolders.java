package dev.tercet.cli;

import dev.tercet.backup.Progress;
import dev.tercet.jvm.HostScheduler;
import dev.tercet.model.TercetException;
import dev.tercet.node.DataFolder;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** Fills the data folders of a cluster that has yet to start. They are locked meanwhile, and marked until they are whole, so that no node starts on one. */
final class NewFolders {
    interface Filling {
        void onto(Map<String, Disk> emptyDisks, Scheduler scheduler, Progress progress);
    }

    /** The options that name one of them. */
    static class OneNode {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The new cluster's.")
        Path config;

        @Option(names = "--name", required = true, paramLabel = "NAME", description = "Which of its nodes this is.")
        private String name;

        @Option(names = "--data", required = true, paramLabel = "DIR", description = "That node's empty data folder.")
        Path data;

        Map<String, Path> folder() {
            return Map.of(name, data);
        }
    }

    private NewFolders() {}

    /** @param folders by the names of their nodes */
    static void fill(Map<String, Path> folders, Output output, Filling filling) throws IOException {
        List<DataFolder> locked = new ArrayList<>();
        try (HostScheduler scheduler = new HostScheduler(() -> 0)) {
            Map<String, Disk> disks = new TreeMap<>();
            for (Map.Entry<String, Path> node : folders.entrySet()) {
                locked.add(new DataFolder(node.getValue()));
                locked.getLast().beginFilling();
                disks.put(node.getKey(), locked.getLast().disk());
            }
            BackupCommand.showing(output, progress -> filling.onto(disks, scheduler, progress));
            locked.forEach(DataFolder::endFilling);
        } catch (TercetException refusal) {
            locked.stream().filter(folder -> folder.disk().paths().isEmpty()).forEach(DataFolder::endFilling);
            throw refusal;
        } finally {
            for (DataFolder folder : locked) {
                folder.close();
            }
        }
    }
}
