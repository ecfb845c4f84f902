package dev.tercet.bookkeeper;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A voter's folder as it will be once it has been put in order, made of hard links to its files. Loading a state repairs
 * what a stop has left half done, but a folder that may be another cluster's must stay as it is. The repairs only rename
 * and delete files, so here they do not reach the originals.
 *
 * @param folder the one to load
 * @param links the folder that goes when the view is closed
 */
record StateView(Path folder, Path links) implements AutoCloseable {
    /** @param takenBack see {@link EarlierState#toTakeBack} */
    static StateView of(Path voterFolder, Optional<VoterManifest> takenBack) throws IOException {
        Path links = voterFolder.resolveSibling("voter.view");
        Path state = VoterFiles.stateIn(links);
        try {
            link(
                    takenBack.isPresent() ? new EarlierState(voterFolder).intact() : VoterFiles.stateIn(voterFolder),
                    links);
            if (takenBack.isPresent()) {
                Folders.replace(
                        state.resolve(VoterManifest.FILE), takenBack.get().encode());
            }
            return new StateView(links, links);
        } catch (IOException e) {
            Folders.delete(links);
            // Even on a full disk, the others need this voter's report for a cold start.
            return takenBack.isPresent() ? inMemory(voterFolder, takenBack.get()) : new StateView(voterFolder, links);
        }
    }

    /** An earlier state cannot be loaded where it lies. Symbolic links to it need no room on its disk. */
    private static StateView inMemory(Path voterFolder, VoterManifest takenBack) throws IOException {
        Path original = new EarlierState(voterFolder).intact().toAbsolutePath();
        Path links = Files.createTempDirectory(VoterMemory.pathFor(voterFolder).resolveSibling("."), "tercet-view-");
        StateView view = new StateView(links, links);
        try {
            Path state = Files.createDirectory(VoterFiles.stateIn(links));
            for (String name : Folders.names(original)) {
                if (!name.endsWith(".new")) {
                    Files.createSymbolicLink(state.resolve(name), original.resolve(name));
                }
            }
            Folders.replace(state.resolve(VoterManifest.FILE), takenBack.encode());
            return view;
        } catch (IOException e) {
            view.close();
            throw e;
        }
    }

    private static void link(Path original, Path links) throws IOException {
        Folders.delete(links);
        Path state = Files.createDirectories(VoterFiles.stateIn(links));
        for (String name : Folders.names(original)) {
            if (name.endsWith(".new")) {
                continue; // A repair would write into this leftover.
            }
            try {
                Files.createLink(state.resolve(name), original.resolve(name));
            } catch (FileSystemException noHardLinks) {
                Files.copy(original.resolve(name), state.resolve(name));
                // The voter will vouch for what the original holds.
                Folders.sync(original.resolve(name));
            }
        }
    }

    @Override
    public void close() throws IOException {
        Folders.delete(links);
    }
}
