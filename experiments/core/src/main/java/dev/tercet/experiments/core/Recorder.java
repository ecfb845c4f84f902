package dev.tercet.experiments.core;

import dev.tercet.model.Topology;
import dev.tercet.workload.Spec;
import dev.tercet.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.stream.LongStream;

/** {@code Recorder WORKLOAD RECORDS FILE}: saves a reference workload, each epoch having a share of every site's. */
public final class Recorder {
    private Recorder() {}

    public static void main(String[] args) throws IOException {
        Topology topology = Topology.halvard();
        long records = Long.parseLong(args[1]);
        Workload workload = Spec.of(Spec.Kind.valueOf(args[0].toUpperCase(Locale.ROOT)), topology, records, 1)
                .workload();
        int sites = topology.sites().size();
        int share = Recording.EPOCH_RECORDS / sites;
        try (FileChannel file = FileChannel.open(
                Path.of(args[2]),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE)) {
            LongStream.range(0, records / Recording.EPOCH_RECORDS * sites)
                    .parallel()
                    .forEach(piece -> {
                        ByteBuffer bytes =
                                ByteBuffer.allocate(2 * Long.BYTES * share).order(ByteOrder.nativeOrder());
                        bytes.asLongBuffer().put(workload.batch((int) (piece % sites), piece / sites * share, share));
                        try {
                            while (bytes.hasRemaining()) {
                                file.write(bytes, piece * bytes.capacity() + bytes.position());
                            }
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    });
        }
        System.out.printf(
                "%s, %,d records; load average %.1f%n",
                args[0], records, ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
}
