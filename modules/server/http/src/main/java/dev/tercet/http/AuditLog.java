package dev.tercet.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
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
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who did what through this node, as one line of JSON each, in {@code DAY/NAME.log}.
 *
 * <p>Only age removes a line, so nobody can push one out by writing more. The disk is protected in another way: each
 * name has a daily {@link AuditQuota}, and a look-up or an edit beyond it is refused. Operators have no quota, because they must always
 * be able to revoke a token.
 */
final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    static final int DAYS_KEPT = 90;
    /** No token's name can begin with an underscore. */
    private static final String ANONYMOUS = "_anonymous";

    private record Entry(
            String time, @Nullable String token, @Nullable String name, String client, String action, Object about) {}

    private record Line(Path file, byte[] bytes) {}

    private final AuditWriter writer = new AuditWriter();
    private final Path folder;
    private final AuditQuota quota;
    private final InstantSource clock;
    private final RecentLookUps recent = new RecentLookUps();
    private volatile boolean lastWriteFailed;

    AuditLog(Path folder, AuditQuota quota, InstantSource clock) throws IOException {
        this.folder = Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        this.quota = quota;
        this.clock = clock;
    }

    /**
     * Records the subscribers before they are shown. Those that this caller was recorded for in the last minutes are
     * left out, because a console asks for the same ones every few seconds. Fails if the line cannot be written in time.
     */
    void lookUp(Token token, String client, String action, List<Long> numbers) {
        lookUp(token, client, action, numbers, line -> writeWithinQuota(token, line));
    }

    /** For a request that has just had a line within the quota. */
    void lookUpWhateverTheQuota(Token token, String client, String action, List<Long> numbers) {
        lookUp(token, client, action, numbers, this::write);
    }

    private void lookUp(Token token, String client, String action, List<Long> numbers, Consumer<Line> write) {
        RecentLookUps.Asker asker = RecentLookUps.Asker.of(token.id(), client, action, clock.millis());
        if (notRecent(asker, numbers).isEmpty()) {
            return;
        }
        writer.require(() -> {
            // Another request may have recorded them meanwhile.
            List<Long> fresh = notRecent(asker, numbers);
            if (!fresh.isEmpty()) {
                write.accept(line(token, client, action, fresh));
                synchronized (recent) {
                    fresh.forEach(number -> recent.add(asker, number));
                }
            }
        });
    }

    private List<Long> notRecent(RecentLookUps.Asker asker, List<Long> numbers) {
        synchronized (recent) {
            return numbers.stream()
                    .filter(number -> !recent.contains(asker, number))
                    .distinct()
                    .toList();
        }
    }

    /** For a change that anybody may ask for. Unlike a look-up, it is recorded each time, since the order matters. */
    void recordWithinQuota(Token token, String client, String action, Object about) {
        Line line = line(token, client, action, about);
        writer.require(() -> writeWithinQuota(token, line));
    }

    /** Writes a line whatever the quota, so the caller must bound how often. Fails with NOT_READY if it cannot. */
    void record(Token token, String client, String action, Object about) {
        Line line = line(token, client, action, about);
        writer.require(() -> write(line));
    }

    /**
     * Like {@link #record}, for something that has already happened. It hardly waits, and only logs a failure.
     *
     * @param token null for a caller who is not known
     */
    void report(@Nullable Token token, String client, String action, Object about) {
        Line line = line(token, client, action, about);
        Runnable warn = () -> LOG.warn("Cannot write to the audit log: {}", new String(line.bytes, UTF_8).strip());
        try {
            writer.report(() -> {
                try {
                    write(line);
                } catch (TercetException e) {
                    warn.run();
                }
            });
        } catch (TercetException tooManyWait) {
            warn.run();
        }
    }

    /** Whether the latest line failed, or is late. */
    boolean isFailing() {
        return lastWriteFailed || writer.isLate();
    }

    void close() {
        writer.close();
    }

    private Line line(@Nullable Token token, String client, String action, Object about) {
        Instant now = clock.instant();
        byte[] json = Json.write(new Entry(
                now.toString(),
                token == null ? null : token.id(),
                token == null ? null : token.name(),
                client,
                action,
                about));
        byte[] bytes = Arrays.copyOf(json, json.length + 1);
        bytes[json.length] = '\n';
        return new Line(file(now, token), bytes);
    }

    private void writeWithinQuota(Token token, Line line) {
        try {
            if (token.role() != Role.OPERATOR) {
                quota.charge(token.name(), line.file, line.bytes);
            }
        } catch (IOException | UncheckedIOException e) {
            throw AuditWriter.cannotWrite();
        }
        write(line);
    }

    private void write(Line line) {
        try {
            append(line.file, line.bytes);
            lastWriteFailed = false;
        } catch (IOException e) {
            lastWriteFailed = true;
            throw AuditWriter.cannotWrite();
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
