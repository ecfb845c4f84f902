package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tercet.platform.Registry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's word that this voter's disk is up to date. It is the value of a system property, and holds for one
 * start, however long the property stays set. That it has been used is noted on the disk, and in the registry too, since
 * the disk may come back old. A start without the property clears both notes.
 */
final class Vouching {
    // This lets a voter start when too few others are left to check its disk; the time that it saves was not measured.
    // It is off because vouching for an old disk can lose acknowledged edges. Set it only if the missing voters are
    // gone and this disk was neither restored nor replaced (journal/old-disks.md).
    static final String PROPERTY = "tercet.trustVoterDisk";

    private static final Logger LOG = LoggerFactory.getLogger(Vouching.class);

    private final String node;
    private final Path note;
    /** Empty if none was given. */
    private final String word;

    private CompletableFuture<?> publishing = CompletableFuture.completedFuture(true);

    Vouching(String node, Path voterFolder) {
        this.node = node;
        this.note = voterFolder.resolveSibling("voter.trusted");
        String value = System.getProperty(PROPERTY, "");
        this.word = value.equalsIgnoreCase("false") ? "" : value;
    }

    /** Of the document with the word that this voter last used. */
    static String key(String node) {
        return "trusted-" + node;
    }

    /** @param usedElsewhere what the other voters' copies of that document say */
    boolean holds(List<String> usedElsewhere) throws IOException {
        if (word.isEmpty()) {
            Files.deleteIfExists(note);
            return false;
        }
        return !usedElsewhere.contains(word)
                && !(Files.exists(note) && Arrays.equals(Files.readAllBytes(note), word.getBytes(UTF_8)));
    }

    /** Must come before the voter starts, whether or not it has needed the word. */
    void use() throws IOException {
        if (!word.isEmpty()) {
            Folders.replace(note, word.getBytes(UTF_8));
            LOG.warn("{} is used up, and has no effect at later starts. Remove it from this node's options", PROPERTY);
        }
    }

    /** Must be called now and then while the voter runs. It does not block. */
    void publish(Registry.Document present, Registry registry) {
        if (publishing.isDone() && !Arrays.equals(present.bytes(), word.getBytes(UTF_8))) {
            publishing = registry.write(key(node), word.getBytes(UTF_8), present.version());
        }
    }

    String advice() {
        return word.isEmpty()
                ? "If the missing voters are gone for good, see " + PROPERTY + " in docs/emergencies.md"
                : "Each value of " + PROPERTY + " works once, and only beside enough voters for a quorum";
    }
}
