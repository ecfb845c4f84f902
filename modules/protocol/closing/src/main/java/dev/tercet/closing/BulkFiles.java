package dev.tercet.closing;

import dev.tercet.feed.Bulk;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's files of credits in {@link Bulk}, each named after its epoch. A file is durable before the item with its
 * note is logged.
 *
 * <pre>
 * file  = rows* | place* | the number of places (4) | CRC of all after the rows (4)
 * place = bucket (4) | sign (4) | length (4) | CRC of the rows (4)
 * </pre>
 */
final class BulkFiles {
    private static final int PLACE_BYTES = 4 * Integer.BYTES;
    private static final int END_BYTES = 2 * Integer.BYTES;

    private record Place(int bucket, int sign, long offset, int length, int crc) {}

    private final Scheduler scheduler;
    private final Disk disk;
    private final String folder;
    private final Runnable onDamage;
    private final NavigableSet<Long> epochs = new TreeSet<>();
    private long drafts;

    /** @param onDamage is told if a file is lost, so that the credits have to be fetched or computed again */
    BulkFiles(Platform platform, String folder, Runnable onDamage) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.folder = folder;
        this.onDamage = onDamage;
    }

    /** Must come before any other call. */
    void open() {
        for (String name : scheduler.offload(() -> disk.list(folder))) {
            if (name.matches("\\d{1,18}")) {
                epochs.add(Long.parseLong(name));
            } else {
                delete(name);
            }
        }
    }

    boolean has(long epoch) {
        return epochs.contains(epoch);
    }

    /** It costs nothing until its first piece. */
    Draft draft(long epoch) {
        return new Draft(epoch, epoch + ".draft" + drafts++);
    }

    void dropThrough(long epoch) {
        while (!epochs.isEmpty() && epochs.first() <= epoch) {
            delete(Long.toString(epochs.removeFirst()));
        }
    }

    /** @param isLogged whether the replica's log has the epoch now, and so its file must be here */
    void serve(Bulk.Ask ask, BooleanSupplier isLogged, Consumer<Bulk.Piece> out) {
        String name = Long.toString(ask.epoch());
        if (!has(ask.epoch())) {
            if (isLogged.getAsBoolean()) {
                onDamage.run();
            }
            // As a rule it is about to come, so nothing may be deleted.
            throw new TercetException(ErrorCode.NOT_READY, "that node lacks the credits of epoch " + ask.epoch());
        }
        try {
            try (Disk.File file = scheduler.offload(() -> disk.open(folder + "/" + name))) {
                for (Place place : scheduler.offload(() -> places(file, ask))) {
                    out.accept(scheduler.offload(() -> read(file, place)));
                }
            }
            out.accept(Bulk.Piece.END);
        } catch (TercetException e) {
            if (e.code() == ErrorCode.CORRUPT) {
                epochs.remove(ask.epoch());
                if (isLogged.getAsBoolean()) {
                    onDamage.run();
                }
                delete(name);
            }
            throw e;
        }
    }

    private static List<Place> places(Disk.File file, Bulk.Ask ask) {
        long size = file.size();
        long count = size < END_BYTES
                ? -1
                : ByteBuffer.wrap(file.read(size - END_BYTES, END_BYTES)).getInt();
        long length = count * PLACE_BYTES + END_BYTES;
        // No piece is empty, so a damaged count cannot ask for more heap than a sound file of this size might.
        if (count < 0 || length + count > Math.min(size, Integer.MAX_VALUE)) {
            throw corrupt();
        }
        ByteBuffer in = ByteBuffer.wrap(file.read(size - length, (int) length));
        int checked = in.capacity() - Integer.BYTES;
        if (in.getInt(checked) != Crc.of(in.array(), 0, checked)) {
            throw corrupt();
        }
        List<Place> wanted = new ArrayList<>();
        for (long offset = 0; in.remaining() > END_BYTES; ) {
            Place place = new Place(in.getInt(), in.getInt(), offset, in.getInt(), in.getInt());
            offset += place.length;
            if (ask.firstBucket() <= place.bucket && place.bucket < ask.endBucket()) {
                wanted.add(place);
            }
        }
        wanted.sort(Comparator.comparingInt(Place::bucket));
        return wanted;
    }

    private static Bulk.Piece read(Disk.File file, Place place) {
        byte[] rows = file.read(place.offset, place.length);
        if (Crc.of(rows) != place.crc) {
            throw corrupt();
        }
        return new Bulk.Piece(place.bucket, place.sign, rows);
    }

    private static TercetException corrupt() {
        return new TercetException(ErrorCode.CORRUPT, "a file of credits is missing or damaged");
    }

    private void delete(String name) {
        scheduler.offload(() -> disk.delete(folder + "/" + name));
    }

    /** A file in the making. Closing it drops whatever has not been kept. */
    final class Draft implements AutoCloseable {
        private final long epoch;
        private final String name;
        private final ByteArrayOutputStream places = new ByteArrayOutputStream(0);
        private Disk.@Nullable File file;

        private Draft(long epoch, String name) {
            this.epoch = epoch;
            this.name = name;
        }

        boolean isEmpty() {
            return file == null;
        }

        /** One thread at a time, inside an offload. */
        void add(Bulk.Piece piece) {
            if (file == null) {
                file = disk.open(folder + "/" + name);
            }
            file.append(piece.rows(), 0, piece.rows().length);
            places.writeBytes(ByteBuffer.allocate(PLACE_BYTES)
                    .putInt(piece.bucket())
                    .putInt(piece.sign())
                    .putInt(piece.rows().length)
                    .putInt(Crc.of(piece.rows()))
                    .array());
        }

        /** It must not be empty. */
        void keep() {
            Disk.File written = Objects.requireNonNull(file);
            ByteBuffer end = ByteBuffer.allocate(places.size() + END_BYTES)
                    .put(places.toByteArray())
                    .putInt(places.size() / PLACE_BYTES);
            end.putInt(Crc.of(end.array(), 0, end.position()));
            scheduler.offload(() -> {
                written.append(end.array(), 0, end.capacity());
                written.sync();
                disk.rename(folder + "/" + name, folder + "/" + epoch);
            });
            epochs.add(epoch);
        }

        @Override
        public void close() {
            if (file != null) {
                file.close();
                delete(name);
            }
        }
    }
}
