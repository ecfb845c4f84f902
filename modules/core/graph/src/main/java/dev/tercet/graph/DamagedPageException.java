package dev.tercet.graph;

/** A page failed its CRC. The file's other pages are still served, and this one is again once it has been replaced. */
public final class DamagedPageException extends RuntimeException {
    private final int file;
    private final int page;

    DamagedPageException(int shard, int file, int page) {
        super("page " + page + " of the file of shard " + shard + " is damaged");
        this.file = file;
        this.page = page;
    }

    /** The caller's handle of the file. */
    public int file() {
        return file;
    }

    public int page() {
        return page;
    }
}
