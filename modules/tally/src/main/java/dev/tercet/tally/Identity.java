package dev.tercet.tally;

import dev.tercet.model.Part;
import dev.tercet.model.Settings;

/**
 * Which tally a replica is, where its files are, and the cluster's constants that it needs.
 *
 * @param origin all credits come after this epoch
 */
record Identity(Part part, String folder, long seed, long origin, Settings settings) {
    String path(String file) {
        return folder + "/" + file;
    }

    long epochs(long millis) {
        return Math.ceilDiv(millis, settings.epochMs());
    }

    long historyEpochs() {
        return epochs(settings.historyS() * 1000L);
    }
}
