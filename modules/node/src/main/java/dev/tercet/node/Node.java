package dev.tercet.node;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;

/** One production process. */
public final class Node {
    private Node() {}

    /** Runs until the process is told to end. */
    public static void run(NodeOptions options) throws IOException {
        throw new TercetException(ErrorCode.NOT_READY, "node " + options.name() + " has no engine to run yet");
    }
}
