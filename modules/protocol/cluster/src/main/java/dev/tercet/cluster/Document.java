package dev.tercet.cluster;

import dev.tercet.model.Json;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.function.UnaryOperator;

/** A record that is kept in the registry as JSON. Every call fails with NO_QUORUM if the registry does not answer. */
public final class Document<T> {
    public record Versioned<T>(int version, T value) {}

    private final Platform platform;
    private final String key;
    private final Class<T> type;
    private final T initial;
    private Versioned<T> last;

    public Document(Platform platform, String key, Class<T> type, T initial) {
        this.platform = platform;
        this.key = key;
        this.type = type;
        this.initial = initial;
        this.last = new Versioned<>(Registry.ABSENT, initial);
    }

    public Versioned<T> read() {
        Registry.Document found = platform.scheduler().await(platform.registry().read(key));
        if (found.version() != last.version) {
            last = new Versioned<>(
                    found.version(), found.version() == Registry.ABSENT ? initial : Json.read(found.bytes(), type));
        }
        return last;
    }

    /** Returns false if somebody else has written since that version was read. */
    public boolean write(T value, int readVersion) {
        return platform.scheduler().await(platform.registry().write(key, Json.write(value), readVersion));
    }

    public T change(UnaryOperator<T> change) {
        while (true) {
            Versioned<T> found = read();
            T next = change.apply(found.value);
            if (next.equals(found.value) || write(next, found.version)) {
                return next;
            }
        }
    }
}
