package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.reading.Input;
import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** A file that was named on the command line, gzipped or not. The name {@code -} means standard input. */
record InputFile(String name) implements Input {
    static final int BUFFER_BYTES = 1 << 16;
    private static final byte[] PARQUET_MAGIC = {'P', 'A', 'R', '1'};

    record Version(long bytes, long changedMillis) {}

    /** Itself, or the files of a folder as Spark and Hive write it: at any depth, and without markers and checksums. */
    Stream<InputFile> parts() {
        if (isStandardInput() || !new File(name).isDirectory()) {
            UnsettledFiles.requireFinished(new File(name), true);
            return Stream.of(this);
        }
        List<InputFile> parts = partsIn(new File(name)).toList();
        if (parts.isEmpty()) {
            throw badRequest("is a folder with no records in it");
        }
        return parts.stream();
    }

    private Stream<InputFile> partsIn(File folder) {
        File[] entries = folder.listFiles();
        if (entries == null) {
            throw new InputFile(folder.getPath()).badRequest("is a folder that cannot be read");
        }
        return Stream.of(entries).sorted().flatMap(entry -> {
            UnsettledFiles.requireFinished(entry, false);
            if (entry.getName().matches("[._][^=]*") || (entry.isFile() && entry.length() == 0)) {
                return Stream.empty();
            }
            return entry.isDirectory() ? partsIn(entry) : Stream.of(new InputFile(entry.getPath()));
        });
    }

    /** That of a file that is gone has zeros. */
    Version version() {
        File file = new File(name);
        return new Version(file.length(), file.lastModified());
    }

    TercetException changed() {
        return badRequest(
                "was cut short or overwritten while it was read, so some of its rows are missing. Read it again"
                        + " once it is whole");
    }

    /** The bytes as they are stored. */
    InputStream openRaw() throws IOException {
        return isStandardInput() ? System.in : isRegular() ? new SteadyFile(this) : Files.newInputStream(Path.of(name));
    }

    /** The same, and tells how many more have been read. */
    InputStream openRaw(LongConsumer bytesRead) throws IOException {
        return new ProxyInputStream(openRaw()) {
            @Override
            protected void afterRead(int bytes) {
                bytesRead.accept(Math.max(0, bytes));
            }
        };
    }

    /** @param isText a binary file may begin with any bytes, so only its name can say that it is gzipped */
    InputStream decompress(InputStream raw, boolean isText) throws IOException {
        InputStream in = new BufferedInputStream(raw, BUFFER_BYTES);
        return isGzipped(in, isText) ? new BufferedInputStream(gunzip(in), BUFFER_BYTES) : in;
    }

    /**
     * The same, but gives no byte before its checksum has passed. Damage mostly turns digits into other digits, and
     * a record that has been sent cannot be taken back.
     */
    InputStream decompressChecked(InputStream raw, boolean isText) throws IOException {
        InputStream in = new BufferedInputStream(raw, BUFFER_BYTES);
        if (!isGzipped(in, isText)) {
            return in;
        } else if (!isRegular()) {
            return new CheckedMembers(in);
        }
        try (InputStream again = openRaw();
                InputStream whole = decompress(again, isText)) {
            whole.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new IOException(name + " is damaged or cut off, so none of it was sent: " + e, e);
        }
        return decompress(in, isText);
    }

    /** @param in must be able to go back */
    boolean isGzipped(InputStream in, boolean isText) throws IOException {
        return name.endsWith(".gz") || isText && startsLikeGzip(in);
    }

    /** The JDK's reader would take anything after a member that is not a whole header for the end of the file. */
    private static InputStream gunzip(InputStream in) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(in)
                .setDecompressConcatenated(true)
                .get();
    }

    /** Fails if writing the output would destroy this file. */
    void checkIsNot(Path output) throws IOException {
        if (!isStandardInput() && Files.exists(output) && Files.isSameFile(Path.of(name), output)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, output + " is an input, and would be overwritten");
        }
    }

    @Override
    public String label() {
        return isStandardInput() ? "standard input" : name;
    }

    boolean isParquet() throws IOException {
        if (!isRegular()) {
            return false;
        }
        try (InputStream in = openRaw()) {
            byte[] start = in.readNBytes(PARQUET_MAGIC.length + 1);
            // A header may begin with the same letters, but in Parquet a control character follows them.
            return name.endsWith(".parquet")
                    || start.length > PARQUET_MAGIC.length
                            && Arrays.equals(Arrays.copyOf(start, PARQUET_MAGIC.length), PARQUET_MAGIC)
                            && start[PARQUET_MAGIC.length] < ' ';
        }
    }

    boolean isRegular() {
        return !isStandardInput() && Files.isRegularFile(Path.of(name));
    }

    private boolean isStandardInput() {
        return name.equals("-");
    }

    private static boolean startsLikeGzip(InputStream in) throws IOException {
        in.mark(2);
        int magic = in.read() | in.read() << 8;
        in.reset();
        return magic == GZIPInputStream.GZIP_MAGIC;
    }
}
