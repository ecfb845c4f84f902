package dev.tercet.bookkeeper;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * ZooKeeper wants the private key and the certificate in one file, and reads it at every connection. A copy of the key
 * must not be left in any folder, so this file is deleted before it is written, and read through its descriptor.
 */
final class KeyStoreFile {
    private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
    private static final Path MEMORY = Path.of("/dev/shm");
    /** Held so that they stay open for as long as the process lives. */
    private static final List<RandomAccessFile> OPEN = new ArrayList<>();

    private KeyStoreFile() {}

    static synchronized Path of(Certificates certificates) throws IOException {
        Path folder = Files.isWritable(MEMORY) ? MEMORY : Path.of(System.getProperty("java.io.tmpdir"));
        Path name = Files.createTempFile(folder, "tercet-", ".pem").toRealPath();
        RandomAccessFile file;
        Path descriptor;
        try {
            file = new RandomAccessFile(name.toFile(), "rw");
            descriptor = descriptorOf(name);
        } finally {
            Files.delete(name);
        }
        OPEN.add(file);
        file.write((Files.readString(certificates.key()) + "\n" + Files.readString(certificates.certificate()))
                .getBytes(US_ASCII));
        return descriptor;
    }

    private static Path descriptorOf(Path file) throws IOException {
        for (String number : Folders.names(DESCRIPTORS)) {
            try {
                if (Files.readSymbolicLink(DESCRIPTORS.resolve(number)).equals(file)) {
                    return DESCRIPTORS.resolve(number);
                }
            } catch (NoSuchFileException closedMeanwhile) {
                // It was some other file's.
            }
        }
        throw new IOException("TLS for the voters needs " + DESCRIPTORS + ", as Linux has it");
    }
}
