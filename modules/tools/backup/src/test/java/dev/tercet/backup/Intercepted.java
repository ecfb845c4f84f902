package dev.tercet.backup;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A place in which something happens just before the first file of a kind is written. */
final class Intercepted implements Location {
    private final Location location;
    private final String kind;
    private final Runnable event;
    final Set<String> read = ConcurrentHashMap.newKeySet();
    private boolean hasHappened;

    Intercepted(Location location, String kind, Runnable event) {
        this.location = location;
        this.kind = kind;
        this.event = event;
    }

    @Override
    public void write(String name, byte[] bytes) {
        if (!hasHappened && name.contains(kind)) {
            hasHappened = true;
            event.run();
        }
        location.write(name, bytes);
    }

    @Override
    public boolean claim(String folder) {
        return location.claim(folder);
    }

    @Override
    public Optional<byte[]> read(String name) {
        read.add(name);
        return location.read(name);
    }

    @Override
    public List<String> folders() {
        return location.folders();
    }

    @Override
    public List<String> files(String folder) {
        return location.files(folder);
    }

    @Override
    public void delete(String folder, List<String> files) {
        location.delete(folder, files);
    }

    @Override
    public String describe(String name) {
        return location.describe(name);
    }
}
