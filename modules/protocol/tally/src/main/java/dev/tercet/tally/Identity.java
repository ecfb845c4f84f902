package dev.tercet.tally;

import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;

/**
 * Which tally a replica is, where its files are, and the cluster's constants that it needs.
 *
 * @param origin all credits come after this epoch
 */
record Identity(Part part, String folder, long seed, long origin, Settings settings) {
    static Identity of(ClusterRecord record, Part part, String folder) {
        return new Identity(part, folder, record.seed(), record.origin(), record.settings());
    }

    /** Holds the snapshot, the log and the quiet mark. */
    String tableFolder() {
        return folder + "/table";
    }

    String tablePath(String file) {
        return tableFolder() + "/" + file;
    }

    /** One tally of each duty keeps the {@link GlobalHistory}. That makes four copies for each site. */
    boolean keepsGlobalHistory() {
        return part.index() == 0;
    }

    String historyFolder() {
        return folder + "/history";
    }

    String dayFolder() {
        return folder + "/days";
    }

    String dayPath(String file) {
        return dayFolder() + "/" + file;
    }

    Retention retention(long watermark) {
        return new Retention(settings, settings.stampOf(watermark));
    }

    long epochs(long millis) {
        return Math.ceilDiv(millis, settings.epochMs());
    }

    /**
     * A subscriber leaves the table once its counts have been zero for this long. It is part of the stored format. No
     * surge window is longer, so that none sees two subscribers under one id.
     */
    long lingerEpochs() {
        return 3 * historyEpochs();
    }

    long historyEpochs() {
        return epochs(settings.historyS() * 1000L);
    }
}
