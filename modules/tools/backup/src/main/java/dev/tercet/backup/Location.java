package dev.tercet.backup;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Where backups are kept: whole files, by names of the form {@code FOLDER/FILE}. */
public interface Location extends AutoCloseable {
    /** @param text a folder, or {@code s3://BUCKET/PREFIX} */
    static Location of(String text) {
        // Any other address would become a folder in the working directory, on the machine that the backup should
        // outlive.
        if (!text.startsWith("s3://") && text.matches("(?s)\\s*|[^/]*:.*|[~\\\\].*")) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST,
                    "'" + text + "' is neither a plain folder nor like s3://BUCKET/PREFIX. Give a folder by its full"
                            + " path, or reach another store through its S3 interface with AWS_ENDPOINT_URL");
        }
        return text.startsWith("s3://") ? S3Location.of(text) : new FolderLocation(Path.of(text), DiskRoom::of);
    }

    /** The file appears whole or not at all, and is durable once this returns. */
    void write(String name, byte[] bytes);

    /** Returns true only if this call has made the folder, which then no other caller is told. A store may never know. */
    default boolean claim(String folder) {
        return false;
    }

    Optional<byte[]> read(String name);

    List<String> folders();

    /** The names within the folder. */
    List<String> files(String folder);

    /** Those that are gone already are passed over. The folder goes too, if that leaves it empty. */
    void delete(String folder, List<String> files);

    /** The file's full name, for messages. */
    String describe(String name);

    @Override
    default void close() {}
}
