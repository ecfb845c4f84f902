package dev.tercet.platform;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts every file with a {@link Label}, checks it whenever the file is opened, and hides it from the caller. So no
 * file format needs to name its cluster, node or part, and none can be read in the wrong place.
 *
 * <ul>
 *   <li>Another owner's file halts the node. The {@link FolderCheck} then refuses to start it again.
 *   <li>A file whose label is unreadable, or names another path, is moved to {@value #SET_ASIDE}. The caller finds an
 *       empty file, and repairs it like any other loss. The file stays there until redundancy is whole.
 * </ul>
 *
 * Because the label names the path, a rename may change only the suffix, as from {@code log/7.new} to {@code log/7}.
 */
public final class LabelledDisk implements Disk {
    public static final String SET_ASIDE = "set-aside";

    private static final Logger LOG = LoggerFactory.getLogger(LabelledDisk.class);

    private final Disk disk;
    private final Scheduler scheduler;
    private final Counters counters;
    private final Owner owner;
    private final Set<String> beingSetAside = ConcurrentHashMap.newKeySet();

    public LabelledDisk(Platform platform, Owner owner) {
        this(platform.disk(), platform.scheduler(), platform.counters(), owner);
    }

    public LabelledDisk(Disk disk, Scheduler scheduler, Counters counters, Owner owner) {
        this.disk = disk;
        this.scheduler = scheduler;
        this.counters = counters;
        this.owner = owner;
    }

    /** Whether a file under {@value #SET_ASIDE} still says whose it is. */
    public static boolean hasLabel(Disk disk, String path) {
        try (File file = disk.open(path)) {
            return Label.read(file).isPresent();
        } catch (TercetException unreadable) {
            return false;
        }
    }

    @Override
    public File open(String path) {
        if (path.startsWith(SET_ASIDE + "/")) {
            // Raw bytes of unknown origin, for a repair that can recognise its own records.
            return disk.open(path);
        }
        Label label = Label.of(owner, path);
        while (true) {
            File file = disk.open(path);
            if (belongsAt(path, file)) {
                return new LabelledFile(file, label.encode());
            }
            file.close();
            setAside(path);
        }
    }

    @Override
    public List<String> list(String folder) {
        return disk.list(folder);
    }

    @Override
    public List<String> paths() {
        return disk.paths();
    }

    @Override
    public void rename(String from, String to) {
        if (!Label.of(owner, from).equals(Label.of(owner, to))) {
            throw new IllegalArgumentException("a rename may change only the suffix, not " + from + " to " + to);
        }
        disk.rename(from, to);
    }

    @Override
    public void delete(String path) {
        disk.delete(path);
    }

    @Override
    public Optional<Scratch> scratch(long bytes, long spareBytes) {
        return disk.scratch(bytes, spareBytes);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public BitSet tryRead(List<Block> blocks) {
        return disk.tryRead(blocks.stream()
                .map(block -> block.file() instanceof LabelledFile labelled
                        ? new Block(labelled.file, labelled.label.length + block.offset(), block.into())
                        : block)
                .toList());
    }

    /** A file that holds nothing beyond a label belongs anywhere, since the next append writes the label anew. */
    private boolean belongsAt(String path, File file) {
        Label expected = Label.of(owner, path);
        if (file.size() <= expected.encode().length) {
            return true;
        }
        Optional<Label> found = Label.read(file);
        Optional<String> objection = found.flatMap(label -> FolderCheck.objection(path, label, owner));
        if (objection.isPresent()) {
            throw scheduler.halt(objection.get());
        }
        return found.filter(expected::namesTheSameFileAs).isPresent();
    }

    /** Of several threads that find the same bad file, one moves it. None may move the good file that replaces it. */
    private void setAside(String path) {
        if (!beingSetAside.add(path)) {
            scheduler.block(1);
            return;
        }
        try (File file = disk.open(path)) {
            if (!belongsAt(path, file)) {
                String target = SET_ASIDE + "/" + path;
                List<String> taken = disk.list(target);
                int number = 1;
                while (taken.contains(Integer.toString(number))) {
                    number++;
                }
                disk.rename(path, target + "/" + number);
                counters.increment(Counter.FILES_SET_ASIDE);
                LOG.error("Moved {} to {}/{}: its label is damaged or names another file", path, target, number);
            }
        } finally {
            beingSetAside.remove(path);
        }
    }

    /** The label is written with the first append, so that opening a file to read it writes nothing. */
    private static final class LabelledFile implements File {
        private final File file;
        private final byte[] label;

        LabelledFile(File file, byte[] label) {
            this.file = file;
            this.label = label;
        }

        @Override
        public long size() {
            return Math.max(0, file.size() - label.length);
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            if (size() == 0) {
                file.truncate(0);
                file.append(label, 0, label.length);
            }
            file.append(bytes, offset, length);
        }

        @Override
        public byte[] read(long offset, int length) {
            if (offset < 0) {
                throw new TercetException(ErrorCode.CORRUPT, "a file has no byte " + offset);
            }
            return offset == 0 && length == 0 ? new byte[0] : file.read(label.length + offset, length);
        }

        @Override
        public void truncate(long size) {
            file.truncate(label.length + size);
        }

        @Override
        public void sync() {
            file.sync();
        }

        @Override
        public void dropCache() {
            file.dropCache();
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
