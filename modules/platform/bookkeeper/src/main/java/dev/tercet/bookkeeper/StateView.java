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
            if (takenBack.isPresent()) {
                throw e;
            }
            // Even on a full disk, the others need this voter's report for a cold start.
            return new StateView(voterFolder, links);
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
