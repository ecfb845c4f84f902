package dev.tercet.platform;

import dev.tercet.model.Topology;

/**
 * Where this process takes connections from other nodes. They dial its host in the topology, which behind NAT or a
 * Kubernetes service is none of its own addresses.
 */
public final class Listening {
    public static final String EVERYWHERE = "0.0.0.0";

    private static volatile boolean isEverywhere;

    private Listening() {}

    /** Must come before anything listens. */
    public static void everywhere() {
        isEverywhere = true;
    }

    public static boolean isEverywhere() {
        return isEverywhere;
    }

    public static String hostOf(Topology.Node self) {
        return isEverywhere ? EVERYWHERE : self.host();
    }
}
