package dev.tercet.fakes;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A machine's files, which outlive its processes. */
final class Drive {
    static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

    private final TreeMap<String, Content> files = new TreeMap<>();
    private final TreeSet<String> folders = new TreeSet<>();
    long capacityBytes = DEFAULT_CAPACITY_BYTES;

    Content open(String path) {
        makeFoldersFor(path);
        return files.computeIfAbsent(path, _ -> new Content());
    }

    Content existing(String path) {
        return Objects.requireNonNull(files.get(path), () -> "there is no file " + path);
    }

    List<String> paths() {
        return List.copyOf(files.keySet());
    }

    private void makeFoldersFor(String path) {
        for (int slash = path.indexOf('/'); slash >= 0; slash = path.indexOf('/', slash + 1)) {
            folders.add(path.substring(0, slash));
        }
    }

    List<String> list(String folder) {
        String prefix = folder.isEmpty() || folder.endsWith("/") ? folder : folder + "/";
        return Stream.concat(
                        startingWith(prefix, files.navigableKeySet()).stream(), startingWith(prefix, folders).stream())
                .map(path -> path.substring(prefix.length()))
                .filter(name -> !name.contains("/"))
                .sorted()
                .toList();
    }

    void rename(String from, String to) {
        Content content = files.remove(from);
        if (content == null) {
            throw new TercetException(ErrorCode.CORRUPT, "there is no file " + from);
        }
        content.sync();
        makeFoldersFor(to);
        files.put(to, content);
    }

    void delete(String path) {
        files.remove(path);
        folders.remove(path);
        startingWith(path + "/", files.navigableKeySet()).clear();
        startingWith(path + "/", folders).clear();
    }

    /** The files that {@link #delete} would remove. */
    List<String> pathsUnder(String path) {
        return files.containsKey(path) ? List.of(path) : List.copyOf(startingWith(path + "/", files.navigableKeySet()));
    }

    private static Set<String> startingWith(String prefix, NavigableSet<String> paths) {
        return paths.subSet(prefix, prefix + Character.MAX_VALUE);
    }

    long usedBytes() {
        long used = 0;
        for (Content content : files.values()) {
            used += content.size();
        }
        return used;
    }

    long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    void losePower(RandomGenerator random) {
        files.values().removeIf(content -> !content.losePower(random));
    }

    /** Damages one file for certain, and each of the others with a probability of a quarter. */
    void damage(RandomGenerator random) {
        List<Content> candidates =
                files.values().stream().filter(content -> content.size() > 0).toList();
        int certain = random.nextInt(Math.max(1, candidates.size()));
        for (int i = 0; i < candidates.size(); i++) {
            if (i == certain || random.nextInt(4) == 0) {
                candidates.get(i).damage(random);
            }
        }
    }

    Drive copy() {
        Drive copy = new Drive();
        files.forEach((path, content) -> copy.files.put(path, content.copy()));
        copy.folders.addAll(folders);
        return copy;
    }
}
