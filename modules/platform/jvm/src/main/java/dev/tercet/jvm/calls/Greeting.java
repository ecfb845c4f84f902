package dev.tercet.jvm.calls;

import dev.tercet.model.Build;

/** The first piece that each end of a connection sends. Every later release must be able to read it. */
record Greeting(int protocol, int format, String release, String node, String site) {
    static final int MAX_BYTES = 4 << 10;

    static Greeting from(String node, String site) {
        return new Greeting(Build.PROTOCOL, Build.FORMAT, Build.VERSION, node, site);
    }
}
