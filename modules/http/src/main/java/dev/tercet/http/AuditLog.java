package dev.tercet.http;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;

/**
 * Who looked at which subscribers, and who changed the cluster: one line of JSON each, in {@code audit.log} and then,
 * as it ages, {@code audit.log.1} and onward. The line is written first; what cannot be recorded is refused.
 */
final class AuditLog implements AutoCloseable {
    static final long FILE_BYTES = 64 << 20;
    static final int FILES = 8;

    private record Entry(String time, String token, String name, String client, String action, Object about) {}

    private final Path folder;
    private final long fileBytes;
    private OutputStream out;
    private long writtenBytes;

    AuditLog(Path folder, long fileBytes) throws IOException {
        this.folder = Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        this.fileBytes = fileBytes;
    }

    void record(Exchange exchange, String action, Object about) {
        record(exchange.holder(), exchange.client(), action, about);
    }

    void record(Tokens.Holder holder, String client, String action, Object about) {
        byte[] json =
                Json.write(new Entry(Instant.now().toString(), holder.id(), holder.name(), client, action, about));
        byte[] line = Arrays.copyOf(json, json.length + 1);
        line[json.length] = '\n';
        try {
            append(line);
        } catch (IOException e) {
            throw new TercetException(ErrorCode.NOT_READY, "this node cannot write its audit log; ask another");
        }
    }

    @Override
    public synchronized void close() throws IOException {
        try (OutputStream _ = out) {
            out = null;
        }
    }

    private synchronized void append(byte[] line) throws IOException {
        if (out != null && writtenBytes >= fileBytes) {
            close();
            for (int age = FILES - 1; age > 0; age--) {
                if (Files.exists(file(age - 1))) {
                    Files.move(file(age - 1), file(age), StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
        if (out == null) {
            // Not a channel, which one interrupted request would close for all.
            out = new FileOutputStream(file(0).toFile(), true);
            writtenBytes = Files.size(file(0));
        }
        out.write(line);
        writtenBytes += line.length;
    }

    private Path file(int age) {
        return folder.resolve(age == 0 ? "audit.log" : "audit.log." + age);
    }
}
