package dev.tercet.platform;

/**
 * An I/O error, such as EIO or EMFILE. It says nothing about the stored bytes, so it is deliberately not a
 * TercetException: no handler of damage can catch it by accident. Only {@link RetryingDisk} handles it.
 */
public final class DiskError extends RuntimeException {
    private final boolean repeatable;

    private DiskError(String message, boolean repeatable) {
        super(message);
        this.repeatable = repeatable;
    }

    /** The call may be repeated. An append may have written some of its bytes. A rename has not happened. */
    public static DiskError failed(String message) {
        return new DiskError(message, true);
    }

    /** The operating system may have dropped the unsynced data, and would report a second sync as a success. Later reads show what the device really holds. */
    public static DiskError syncFailed(String message) {
        return new DiskError(message, false);
    }

    public boolean isRepeatable() {
        return repeatable;
    }
}
