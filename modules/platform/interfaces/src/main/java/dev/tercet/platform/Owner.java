package dev.tercet.platform;

import java.util.HexFormat;

/** The node whose data a file holds. Node names repeat from cluster to cluster, so the name alone is not enough. */
public record Owner(long cluster, String node) {
    @Override
    public String toString() {
        return "node " + node + " of cluster " + HexFormat.of().toHexDigits(cluster);
    }
}
