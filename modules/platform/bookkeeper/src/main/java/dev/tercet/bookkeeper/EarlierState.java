package dev.tercet.bookkeeper;

import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;

/**
 * What a voter sets aside when it starts from nothing. Until it has caught up with a leader, it has acknowledged no
 * write, so the intact state that it had before is still all that it has promised to keep. If it stops in between, it
 * takes that state back, and does not count as empty.
 */
record EarlierState(Path folder) {
    private static final String INTACT = "voter.old";
    private static final String DAMAGED = "voter.damaged";
    private static final String UNUSED = "voter.unused";
    /** A file in the intact state, for as long as that may be taken back. */
    private static final String NOT_YET_REPLACED = "not-yet-replaced";

    /** What was set aside before is deleted. By now other voters are known to hold something newer. */
    void startFromNothing(boolean isIntact) throws IOException {
        if (isIntact) {
            Folders.replace(state().resolve(NOT_YET_REPLACED), new byte[0]);
        }
        setAside(isIntact ? INTACT : DAMAGED);
        VoterFiles.createEmpty(folder);
    }

    /** Once the voter has caught up. */
    void markReplaced() throws IOException {
        if (Files.deleteIfExists(intact().resolve(NOT_YET_REPLACED))) {
            Folders.sync(intact());
        }
    }

    /** The manifest with which the earlier state is to be taken back, unless it has been replaced. It changes nothing. */
    Optional<VoterManifest> toTakeBack() throws IOException {
        if (!Folders.names(intact()).contains(NOT_YET_REPLACED)) {
            return Optional.empty();
        }
        try {
            List<String> files = Folders.names(state());
            boolean isUnfinished = !files.contains(VoterManifest.FILE)
                    && files.stream().noneMatch(name -> name.matches("log\\..*|snapshot\\.[^0].*"));
            VoterManifest present = isUnfinished ? VoterManifest.EMPTY : VoterCheck.readManifest(state());
            // ZooKeeper stores a leader's epoch as the current one before it acknowledges anything.
            if (present.currentEpoch() == 0) {
                VoterManifest earlier = VoterCheck.readManifest(intact());
                // It may have promised a new leader to follow no older one.
                return Optional.of(earlier.withEpochs(
                        earlier.currentEpoch(), Math.max(earlier.acceptedEpoch(), present.acceptedEpoch())));
            }
        } catch (TercetException damagedManifest) {
            // The voter may have caught up.
        }
        return Optional.empty();
    }

    /** Only once the folder is known to be this cluster's, with the result of {@link #toTakeBack}. */
    void takeBack(VoterManifest manifest) throws IOException {
        Folders.replace(intact().resolve(VoterManifest.FILE), manifest.encode());
        setAside(UNUSED);
        Files.createDirectories(folder);
        Files.move(intact(), state(), StandardCopyOption.ATOMIC_MOVE);
        syncFolders();
        Folders.delete(folder.resolveSibling(UNUSED));
    }

    private void setAside(String name) throws IOException {
        if (!Folders.names(state()).isEmpty()) {
            Folders.delete(folder.resolveSibling(name));
            Files.move(state(), folder.resolveSibling(name));
            syncFolders();
        }
    }

    private void syncFolders() throws IOException {
        Folders.sync(folder);
        Folders.sync(folder.resolveSibling("."));
    }

    private Path state() {
        return VoterFiles.stateIn(folder);
    }

    Path intact() {
        return folder.resolveSibling(INTACT);
    }
}
