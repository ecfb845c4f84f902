package dev.tercet.tally;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.CreditCodec;
import dev.tercet.model.Credits;
import dev.tercet.model.Homes;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.platform.Platform;
import java.util.List;

/** A cluster whose only tally keeps every subscriber whose number begins with 1. */
final class OneTally {
    static final Part PART = new Part(0, 0);
    static final long ORIGIN = 1_000;

    private static final CreditCodec CODEC = new CreditCodec(new Homes(Topologies.of(2, 1), 5), 5, 1);

    private OneTally() {}

    static Identity identity(String folder, int historyS) {
        return new Identity(PART, folder, 5, ORIGIN, new Settings(100, null, null, historyS, null));
    }

    static Store store(Platform platform, Identity identity) {
        return new Store(platform, new MemoryShare(platform), identity);
    }

    /** The credits are departures if they take edges away. */
    static byte[] encode(Credits credits) {
        return encode(credits, List.of());
    }

    static byte[] encode(Credits credits, List<Long> erased) {
        boolean depart = credits.edges() < 0;
        return CODEC.split(depart ? Credits.NONE : credits, depart ? credits : Credits.NONE, erased)
                .getFirst();
    }

    /** The same as a tally gets them from format 11 on. */
    static byte[] sum(Credits credits, List<Long> erased) {
        return CODEC.sum(List.of(encode(credits, erased)));
    }
}
