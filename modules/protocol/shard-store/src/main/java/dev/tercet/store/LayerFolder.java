package dev.tercet.store;

import static dev.tercet.graph.PageReader.PAGE_BYTES;

import dev.tercet.graph.Layer;
import dev.tercet.graph.LayerFile;
import dev.tercet.graph.PageReader;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's saved layers, each named like the shard file that it continues. They only spare a replay, since the log is
 * kept back to the files. So one that is damaged, outdated or in any doubt is deleted, and none is ever repaired.
 */
final class LayerFolder {
    /** @param changes how many logged changes it stands for */
    record Saved(Layer.Span span, int pages, long changes) {
        long fileEpoch() {
            return span.file().epoch();
        }

        long epoch() {
            return span.epoch();
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(LayerFolder.class);

    private final Scheduler scheduler;
    private final Disk disk;
    private final String path;
    private final ShardFolder files;
    private final ChangeLog log;
    private final Permits naming;
    private final Permits writing;
    /** By name. Some may continue a file that has just been replaced. */
    private final TreeMap<String, Saved> saved = new TreeMap<>();

    /** Waits for the disk. It deletes the layers that the log does not reach, since those epochs may be computed anew. */
    LayerFolder(Platform platform, String path, ShardFolder files, ChangeLog log) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.path = path;
        this.files = files;
        this.log = log;
        this.naming = new Permits(scheduler, 1);
        this.writing = new Permits(scheduler, 1);
        for (String name : scheduler.offload(() -> disk.list(path))) {
            files.all().stream()
                    .filter(file -> file.name().equals(name) && !file.isDamaged)
                    .findAny()
                    .flatMap(file -> tryRead(file, (reader, bytes) -> describe(reader, bytes, file)))
                    .filter(layer -> layer.epoch() <= log.through())
                    .ifPresentOrElse(layer -> saved.put(name, layer), () -> delete(name));
        }
    }

    /** The one that continues the shard's current file. Does not wait. */
    Optional<Saved> saved(int shard) {
        StoredFile file = files.current(shard);
        return Optional.ofNullable(saved.get(file.name()))
                .filter(layer -> !file.isDamaged
                        && layer.span.before().equals(file.content().digest()));
    }

    /** The caller closes the layer. */
    Optional<LayerFile> load(StoredFile file) {
        if (!saved.containsKey(file.name())) {
            return Optional.empty();
        }
        return naming.get(() -> {
            Optional<LayerFile> loaded =
                    tryRead(file, (reader, bytes) -> LayerFile.read(reader, 0, bytes, file.content()));
            if (loaded.isPresent() && loaded.get().layer().span().epoch() <= log.through()) {
                return loaded;
            }
            loaded.ifPresent(tooNew -> tooNew.layer().close());
            delete(file.name());
            return Optional.empty();
        });
    }

    /**
     * Some of its pages, unchecked.
     *
     * @throws TercetException TRIMMED unless the shard's saved layer is still that of the epoch
     */
    byte[] read(int shard, long epoch, int firstPage, int count) {
        return naming.get(() -> saved(shard)
                .filter(layer -> layer.epoch() == epoch)
                .map(layer -> scheduler.offload(() -> {
                    try (Disk.File file = disk.open(path + "/" + StoredFile.name(shard, layer.fileEpoch()))) {
                        return file.read((long) firstPage * PAGE_BYTES, count * PAGE_BYTES);
                    }
                }))
                .orElseThrow(
                        () -> new TercetException(ErrorCode.TRIMMED, path + " has another layer of shard " + shard)));
    }

    /** The layer must stay open until this returns. */
    void save(StoredFile below, LayerFile layer) {
        write(below, draft -> scheduler.offload(() -> layer.write(draft)), false);
    }

    /**
     * Saves another replica's layer, if this log reaches its epoch and the file is still current.
     *
     * @param copy runs in the calling task, and passes on whole pages, any number at a time
     * @throws TercetException CORRUPT unless it is intact, and continues the file
     */
    void take(StoredFile below, Consumer<Consumer<byte[]>> copy) {
        write(
                below,
                draft -> copy.accept(pages -> scheduler.offload(() -> draft.file.append(pages, 0, pages.length))),
                true);
    }

    /** For a shard that did not fit its log. */
    void discard(int shard) {
        deleteIf(layer -> layer.span.file().shard() == shard);
    }

    /** Deletes the layers of files that have been replaced, which may name numbers that have since been erased. */
    void deleteOutdated() {
        deleteIf(layer -> files.current(layer.span.file().shard()).epoch != layer.fileEpoch());
    }

    private void deleteIf(Predicate<Saved> condition) {
        if (saved.values().stream().anyMatch(condition)) {
            naming.run(() -> new TreeMap<>(saved).forEach((name, layer) -> {
                if (condition.test(layer)) {
                    delete(name);
                }
            }));
        }
    }

    private void write(StoredFile below, Consumer<Draft> content, boolean isCopy) {
        String draft = below.name() + ".draft";
        writing.run(() -> {
            try {
                Saved layer = writeDraft(path + "/" + draft, below, content, isCopy);
                if (layer.epoch() > log.through() || !place(draft, below, layer)) {
                    delete(draft);
                }
            } catch (TercetException e) {
                delete(draft);
                throw e;
            }
        });
    }

    private Saved writeDraft(String draftPath, StoredFile below, Consumer<Draft> content, boolean isCopy) {
        try (Disk.File file = scheduler.offload(() -> disk.open(draftPath))) {
            Draft draft = new Draft(file);
            scheduler.offload(() -> file.truncate(0));
            content.accept(draft);
            return scheduler.offload(() -> {
                draft.finish();
                if (isCopy) {
                    LayerFile.read(readerOf(file), 0, file.size(), below.content())
                            .layer()
                            .close();
                }
                Saved layer = describe(readerOf(file), file.size(), below);
                file.dropCache();
                return layer;
            });
        }
    }

    private boolean place(String draft, StoredFile below, Saved layer) {
        // Otherwise a power cut could leave a layer that the log does not reach, in place of one that it does.
        log.syncThrough(layer.epoch());
        return naming.get(() -> {
            if (files.current(below.shard).epoch != below.epoch) {
                return false;
            }
            scheduler.offload(() -> disk.rename(path + "/" + draft, path + "/" + below.name()));
            saved.put(below.name(), layer);
            return true;
        });
    }

    private void delete(String name) {
        scheduler.offload(() -> disk.delete(path + "/" + name));
        saved.remove(name);
    }

    private <T> Optional<T> tryRead(StoredFile below, BiFunction<PageReader, Long, T> read) {
        return scheduler.offload(() -> {
            try (Disk.File file = disk.open(path + "/" + below.name())) {
                return Optional.of(read.apply(readerOf(file), file.size()));
            } catch (TercetException e) {
                LOG.warn("{}/{} cannot be used, so the log is replayed: {}", path, below.name(), e.getMessage());
                return Optional.empty();
            }
        });
    }

    private static Saved describe(PageReader reader, long bytes, StoredFile below) {
        LayerFile.Header header = LayerFile.readHeader(reader, 0, bytes, below.content());
        return new Saved(header.span(), (int) (bytes / PAGE_BYTES), header.changes());
    }

    /** A layer is read only in runs of consecutive pages. */
    private static PageReader readerOf(Disk.File file) {
        return run -> {
            byte[] pages = file.read((long) run.getFirst().page() * PAGE_BYTES, run.size() * PAGE_BYTES);
            for (int i = 0; i < run.size(); i++) {
                run.get(i).into().copyFrom(DiskPages.page(pages, i));
            }
        };
    }
}
