package dev.tercet.runtime;

/** The catalogue of corrective acts: whatever a node does to get round a fault or an overload is counted. */
public enum Counter {
    // Membership and clocks.
    PART_RESTARTS("Slices and tallies that failed and were started again"),
    CLOCK_STEPS("Steps of the agreed time, after most clocks had jumped"),
    CLOCK_REFUSALS("Attempts to stamp a batch that were refused because the time was in doubt"),

    // Links and feeds.

    // Logs.

    // Ingest.

    // Disks and repair.
    FILES_SET_ASIDE("Files that were moved to set-aside/, because their label was damaged or named another file"),
    DISK_RETRIES("Disk calls that were repeated after an I/O error"),
    BAD_SECTOR_READS("Reads of a sector that stayed unreadable, and was treated as damage"),

// Tallies and queries.
;

    private final String description;

    Counter(String description) {
        this.description = description;
    }

    public String description() {
        return description;
    }
}
