package dev.tercet.graph;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;

/** The failure of every decoder in this package. */
final class Corrupt {
    private Corrupt() {}

    static void unless(boolean valid, String problem) {
        if (!valid) {
            throw because(problem);
        }
    }

    static TercetException because(String problem) {
        return new TercetException(ErrorCode.CORRUPT, problem);
    }
}
