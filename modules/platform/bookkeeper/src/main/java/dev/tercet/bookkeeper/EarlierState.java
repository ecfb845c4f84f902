package dev.tercet.bookkeeper;

import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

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

    /** Before the voter's state is read. */
    void takeBackUnlessReplaced() throws IOException {
        if (!Folders.names(intact()).contains(NOT_YET_REPLACED)) {
            return;
        }
        try {
            List<String> files = Folders.names(state());
            boolean isUnfinished = !files.contains(VoterManifest.FILE)
                    && files.stream().noneMatch(name -> name.matches("log\\..*|snapshot\\.[^0].*"));
            VoterManifest present = isUnfinished ? VoterManifest.EMPTY : VoterCheck.readManifest(state());
            // ZooKeeper stores a leader's epoch as the current one before it acknowledges anything.
            if (present.currentEpoch() == 0) {
                takeBack(present.acceptedEpoch());
                return;
            }
        } catch (TercetException damagedManifest) {
            // The voter may have caught up.
        }
        markReplaced();
    }

    /** @param promised it may have promised a new leader to follow no older one */
    private void takeBack(long promised) throws IOException {
        VoterManifest earlier = VoterCheck.readManifest(intact());
        Folders.replace(
                intact().resolve(VoterManifest.FILE),
                earlier.withEpochs(earlier.currentEpoch(), Math.max(earlier.acceptedEpoch(), promised))
                        .encode());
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

    private Path intact() {
        return folder.resolveSibling(INTACT);
    }
}
