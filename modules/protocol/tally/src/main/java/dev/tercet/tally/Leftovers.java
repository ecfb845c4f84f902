package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Mutex;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Offers what is intact in the files that were {@link SetAside}, to this replica and the others. So replicas that are
 * all damaged, in different places, can put a whole tally together again.
 */
final class Leftovers {
    private record Place<T>(String path, Salvage.Piece<T> piece) {}

    private final Scheduler scheduler;
    private final Disk disk;
    private final Identity identity;
    private final int copyBytes;
    private final Predicate<Entry> isLarge;
    private final Mutex mutex;
    private final Map<String, Salvage> byPath = new TreeMap<>();

    /** By the epoch of the entry before. */
    private final Map<Long, Place<Entry>> entries = new TreeMap<>();

    Leftovers(Platform platform, Identity identity, Predicate<Entry> isLarge) {
        this.isLarge = isLarge;
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.identity = identity;
        this.copyBytes = platform.tuning().tally().copyBytes;
        this.mutex = new Mutex(scheduler);
    }

    Inventory inventory() {
        return reading(() -> new Inventory(
                Inventory.Range.join(entries.values().stream().map(place -> Inventory.Range.of(place.piece.value()))),
                sections().map(place -> place.piece.value()).toList(),
                false));
    }

    /** The next few entries that follow the one at this epoch without a gap, as a {@link ReplicaCopy.Tail} has them. */
    List<byte[]> entriesAfter(long epoch) {
        return reading(() -> {
            List<byte[]> found = new ArrayList<>();
            long bytes = 0;
            for (Place<Entry> next = entries.get(epoch); next != null && bytes < copyBytes; ) {
                Entry entry = next.piece.value();
                if (isLarge.test(entry)) {
                    return found.isEmpty() ? List.of(entry.header()) : found;
                }
                try (Disk.File file = disk.open(next.path)) {
                    byte[] whole = file.read(next.piece.offset(), entry.bytes());
                    Entry.decode(whole).blocks(whole);
                    found.add(whole);
                } catch (TercetException damagedSince) {
                    byPath.remove(next.path);
                    break;
                }
                bytes += next.piece.bytes();
                next = entries.get(next.piece.value().epoch());
            }
            return found;
        });
    }

    void sendBlocks(Entry wanted, Consumer<byte[]> out) {
        Place<Entry> place = reading(() -> Optional.ofNullable(entries.get(wanted.previous()))
                .filter(candidate -> candidate.piece.value().isSameAs(wanted))
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "that entry is not here")));
        try (Disk.File file = scheduler.offload(() -> disk.open(place.path))) {
            scheduler
                    .offload(() -> EntryBytes.verifiedIn(file, place.piece.offset()))
                    .pieces(copyBytes)
                    .forEach(piece -> out.accept(scheduler.offload(piece)));
        } catch (TercetException e) {
            mutex.run(() -> byPath.remove(place.path));
            throw e;
        }
    }

    void send(Snapshot.Section section, Consumer<byte[]> out) {
        Place<Snapshot.Section> place = reading(() -> sections()
                .filter(candidate -> candidate.piece.value().equals(section))
                .findFirst()
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, "that section is no longer here")));
        try (Disk.File file = scheduler.offload(() -> disk.open(place.path))) {
            long end = place.piece.offset() + place.piece.bytes();
            for (long next = place.piece.offset(); next < end; next += copyBytes) {
                long offset = next;
                out.accept(scheduler.offload(() -> file.read(offset, (int) Math.min(copyBytes, end - offset))));
            }
            scheduler.offload(() -> Snapshot.skip(new Frames(file, place.piece.offset())));
        } catch (TercetException e) {
            mutex.run(() -> byPath.remove(place.path));
            throw e;
        }
    }

    List<String> paths() {
        return scheduler.offload(() -> SetAside.paths(disk, identity));
    }

    /** May be called only while good copies are durable at two sites. */
    void discard(List<String> paths) {
        mutex.run(() -> scheduler.offload(() -> {
            paths.forEach(disk::delete);
            byPath.clear();
            entries.clear();
        }));
    }

    private Stream<Place<Snapshot.Section>> sections() {
        return byPath.entrySet().stream()
                .flatMap(file -> file.getValue().sections().stream().map(piece -> new Place<>(file.getKey(), piece)));
    }

    /** Each file is searched once, when it is first needed. */
    private <T> T reading(Supplier<T> read) {
        return mutex.get(() -> scheduler.offload(() -> {
            Set<String> paths = Stream.of(SetAside.paths(disk, identity), SetAside.unlabelled(disk, identity))
                    .flatMap(List::stream)
                    .collect(Collectors.toCollection(LinkedHashSet::new));
            if (!paths.equals(byPath.keySet())) {
                byPath.keySet().retainAll(paths);
                paths.forEach(path -> byPath.computeIfAbsent(path, this::search));
                entries.clear();
                byPath.forEach((path, salvage) -> salvage.entries()
                        .forEach(piece -> entries.put(piece.value().previous(), new Place<>(path, piece))));
            }
            return read.get();
        }));
    }

    private Salvage search(String path) {
        try (Disk.File file = disk.open(path)) {
            return path.contains(identity.tablePath(Store.SNAPSHOT))
                    ? Salvage.ofSnapshot(file)
                    : Salvage.ofLog(file, 0);
        }
    }
}
