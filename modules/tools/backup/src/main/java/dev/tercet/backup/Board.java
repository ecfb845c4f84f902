package dev.tercet.backup;

import dev.tercet.model.Json;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where the workers of a backup tell each other how far each part is. It names no subscriber. A note that an earlier backup
 * has left is of the same watermark if T is frozen, so no note proves that the files which it names are still there.
 */
final class Board {
    private static final String FOLDER = "progress";
    private static final String PRESENCES = FOLDER + "/node-";

    /**
     * @param pages shows the others that its reading goes on
     * @param wholeAt see {@link Draft#wholeAt}
     * @param stored at the watermark at which it is closed
     * @param published in the first part's note, once the manifest is written
     * @param refusals in the first part's note, what keeps it from writing the manifest
     * @param takesTimetable in the first part's note, whether the manifest will have the {@link Timetable}. Without it, ages
     *     that were stored for one would be read as too early.
     */
    record Note(
            String cluster,
            int pages,
            @Nullable Long wholeAt,
            Draft.@Nullable Closed closed,
            BackupWriter.@Nullable Stored stored,
            boolean published,
            List<Refusal> refusals,
            boolean takesTimetable) {
        Note {
            refusals = Objects.requireNonNullElse(refusals, List.of());
        }

        boolean isClosedAt(long watermark) {
            return closed != null && closed.watermark() == watermark;
        }
    }

    /** @param digest of what was stored of the part, and cannot be used */
    record Refusal(int part, String digest, String reason) {
        boolean isOf(BackupWriter.@Nullable Stored stored) {
            return stored != null && stored.digest().equals(digest);
        }
    }

    /**
     * What a machine's last command has said of itself.
     *
     * @param beganAfter the watermark of the backup that it found published, or 0; null once it has seen its own end
     */
    private record Presence(String cluster, @Nullable Long beganAfter) {}

    private final Location location;
    private final String cluster;
    private final int parts;
    private int awaited;

    Board(Location location, String cluster, int parts) {
        this.location = location;
        this.cluster = cluster;
        this.parts = parts;
    }

    void post(int part, Note note) {
        location.write(name(part), Json.write(note));
    }

    Optional<Note> note(int part) {
        return read(name(part), Note.class).filter(note -> cluster.equals(note.cluster));
    }

    /**
     * Notes that a machine's command has begun. Returns whether its last one broke off, and a backup has been published
     * since that one began.
     *
     * @param recentFrom the earliest watermark of a backup whose commands may still be run again
     */
    boolean enter(String worker, Optional<Note> ofFirstPart, long recentFrom) {
        long published = ofFirstPart
                .filter(Note::published)
                .map(Note::closed)
                .map(Draft.Closed::watermark)
                .orElse(0L);
        boolean isRerun = published >= recentFrom
                && beganAfter(presenceOf(worker))
                        .filter(earlier -> earlier < published)
                        .isPresent();
        if (!isRerun) {
            location.write(presenceOf(worker), Json.write(new Presence(cluster, published)));
        }
        return isRerun;
    }

    /** Whether some machine's command is waiting for a later backup than this published one. */
    boolean hasNextBegun(long published) {
        return location.files(FOLDER).stream()
                .map(file -> FOLDER + "/" + file)
                .filter(name -> name.startsWith(PRESENCES) && name.endsWith(".json"))
                .anyMatch(name -> beganAfter(name).equals(Optional.of(published)));
    }

    private Optional<Long> beganAfter(String presence) {
        return read(presence, Presence.class)
                .filter(last -> cluster.equals(last.cluster))
                .map(Presence::beganAfter);
    }

    void leave(String worker) {
        location.write(presenceOf(worker), Json.write(new Presence(cluster, null)));
    }

    private static String presenceOf(String worker) {
        return PRESENCES + worker + ".json";
    }

    private <T> Optional<T> read(String name, Class<T> type) {
        Optional<byte[]> json = location.read(name);
        try {
            return json.map(bytes -> Json.read(bytes, type));
        } catch (UncheckedIOException damaged) {
            return Optional.empty();
        }
    }

    /** Every part's note, if all are that far. It first asks about the part that last was not, so waiting costs little. */
    Optional<List<Note>> all(Predicate<Note> isThatFar) {
        if (note(awaited).filter(isThatFar).isEmpty()) {
            return Optional.empty();
        }
        List<Note> notes = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            Optional<Note> note = note(part).filter(isThatFar);
            if (note.isEmpty()) {
                awaited = part;
                return Optional.empty();
            }
            notes.add(note.get());
        }
        return Optional.of(notes);
    }

    void await(int part) {
        awaited = part;
    }

    /** The part that was last found to be behind. */
    int awaited() {
        return awaited;
    }

    private static String name(int part) {
        return FOLDER + "/part-" + part + ".json";
    }
}
