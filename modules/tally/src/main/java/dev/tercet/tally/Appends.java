package dev.tercet.tally;

import dev.tercet.runtime.Disk;

/** Appending that can be repeated after a full disk has left half of it behind. */
final class Appends {
    private Appends() {}

    static void at(Disk.File file, long offset, byte[] bytes) {
        if (file.size() != offset) {
            file.truncate(offset);
        }
        file.append(bytes, 0, bytes.length);
    }
}
