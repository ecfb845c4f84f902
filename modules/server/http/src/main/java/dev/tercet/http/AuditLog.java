package dev.tercet.http;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who did what through this node, as one line of JSON each, in {@code DAY/NAME.log}.
 *
 * <p>Only age removes a line, so nobody can push one out by writing more. The disk is protected in another way: each
 * name has a daily quota of bytes, and a look-up or an edit beyond it is refused. Operators have no quota, because they must always
 * be able to revoke a token.
 */
final class AuditLog {
    static final int DAYS_KEPT = 90;
    /** No token's name can begin with an underscore. */
    private static final String ANONYMOUS = "_anonymous";

    private record Entry(
            String time, @Nullable String token, @Nullable String name, String client, String action, Object about) {}

    private final Path folder;
    private final long bytesPerDay;
    private final InstantSource clock;
    private final RecentLookUps recent = new RecentLookUps();

    AuditLog(Path folder, long bytesPerDay, InstantSource clock) throws IOException {
        this.folder = Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        this.bytesPerDay = bytesPerDay;
        this.clock = clock;
    }

    /**
     * Records the subscribers before they are shown. Those that this caller was recorded for in the last minutes are
     * left out, because a console asks for the same ones every few seconds. Fails if the line cannot be written.
     */
    synchronized void lookUp(Token token, String client, String action, List<Long> numbers) {
        RecentLookUps.Asker asker = RecentLookUps.Asker.of(token.id(), client, action, clock.millis());
        List<Long> fresh = numbers.stream()
                .filter(number -> !recent.contains(asker, number))
                .distinct()
                .toList();
        if (fresh.isEmpty()) {
            return;
        }
        recordWithinQuota(token, client, action, fresh);
        fresh.forEach(number -> recent.add(asker, number));
    }

    /** For a change that anybody may ask for. Unlike a look-up, it is recorded each time, since the order matters. */
    synchronized void recordWithinQuota(Token token, String client, String action, Object about) {
        if (token.role() != Role.OPERATOR
                && file(clock.instant(), token).toFile().length() >= bytesPerDay) {
            throw new TercetException(
                    ErrorCode.QUOTA_EXCEEDED,
                    token.name() + " has looked up and changed as much as this node's audit log takes in a day;"
                            + " the quota starts again at midnight UTC");
        }
        record(token, client, action, about);
    }

    /**
     * Writes a line whatever the quota, so the caller must bound how often. Fails with NOT_READY if it cannot.
     *
     * @param token null for a caller who is not known
     */
    synchronized void record(@Nullable Token token, String client, String action, Object about) {
        Instant now = clock.instant();
        byte[] json = Json.write(new Entry(
                now.toString(),
                token == null ? null : token.id(),
                token == null ? null : token.name(),
                client,
                action,
                about));
        byte[] line = Arrays.copyOf(json, json.length + 1);
        line[json.length] = '\n';
        try {
            append(file(now, token), line);
        } catch (IOException e) {
            throw new TercetException(ErrorCode.NOT_READY, "this node cannot write its audit log; ask another");
        }
    }

    private void append(Path file, byte[] line) throws IOException {
        Path day = Objects.requireNonNull(file.getParent());
        if (!Files.isDirectory(day)) {
            deleteOldestDays();
            Files.createDirectory(day);
        }
        // Not a channel, which an interrupt would close in the middle of a line.
        try (OutputStream out = new FileOutputStream(file.toFile(), true)) {
            out.write(line);
        }
    }

    /** Folders are counted, not dated, so a clock that jumps years ahead costs one day of the log and not all. */
    private void deleteOldestDays() throws IOException {
        List<Path> expired = list(folder).stream()
                .filter(day -> day.getFileName().toString().matches("\\d{4}-\\d\\d-\\d\\d"))
                .sorted(Comparator.reverseOrder())
                .skip(DAYS_KEPT)
                .toList();
        for (Path day : expired) {
            for (Path file : list(day)) {
                Files.delete(file);
            }
            Files.delete(day);
        }
    }

    private Path file(Instant now, @Nullable Token token) {
        // The issuer makes no other names, but a name must not be able to leave the folder even so.
        String name = token != null && TokenIssuer.NAME.matcher(token.name()).matches() ? token.name() : ANONYMOUS;
        return folder.resolve(LocalDate.ofInstant(now, ZoneOffset.UTC).toString())
                .resolve(name + ".log");
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList();
        }
    }
}
