package dev.tercet.runtime;

/** An I/O error. It says nothing about the stored data, so it must never be taken for damage. */
public final class DiskError extends RuntimeException {
    private final boolean repeatable;

    private DiskError(String message, boolean repeatable) {
        super(message);
        this.repeatable = repeatable;
    }

    /** The call may be repeated. */
    public static DiskError failed(String message) {
        return new DiskError(message, true);
    }

    /** Whatever was not yet durable may be gone, even if a later sync succeeds. */
    public static DiskError syncFailed(String message) {
        return new DiskError(message, false);
    }

    public boolean isRepeatable() {
        return repeatable;
    }
}
