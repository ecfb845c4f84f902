package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.cluster.Gossip.News;
import dev.tercet.cluster.Gossip.Reply;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.tuning.ClusterTuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Carries the news of {@link Gossip}. Many reports travel as {@link ReportChanges} from the last bulletin that the
 * receiver has confirmed. If it no longer has that one, it says so, and gets them whole (journal/gossip-of-changes.md).
 */
final class Bulletins {
    /** Bulletins of one series are mostly about the same nodes. */
    enum Series {
        OWN_SITE,
        ALL_SITES
    }

    /** The reports of one round, which may go to many nodes. */
    static final class Bulletin {
        private final Series series;
        private final long number;
        private final List<PackedReport> reports;

        /** Most receivers have confirmed the same one, so it is written once for all. */
        private final Map<Long, byte[]> changesByBase = new HashMap<>();

        private Bulletin(Series series, long number, List<PackedReport> reports) {
            this.series = series;
            this.number = number;
            this.reports = reports;
        }
    }

    /**
     * @param news without its reports
     * @param base the number of the bulletin from which the reports differ, or 0
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Changes(News news, Series series, long number, long base, byte[] reports) {}

    private record Partner(String node, Series series) {}

    private static final Rpc<News, Reply> WHOLE = new Rpc<>("gossip", News.class, Reply.class);
    private static final Rpc<Changes, Reply> CHANGES = new Rpc<>("gossip-changes", Changes.class, Reply.class);
    private static final int FORMAT_WITH_CHANGES = 11;
    private static final Bulletin NONE = new Bulletin(Series.OWN_SITE, 0, List.of());

    /** Of each series. More are unconfirmed only while the replies are lost. */
    private static final int MAX_KEPT = 16;

    private final Platform platform;
    private final ClusterTuning tuning;
    private final Network network;
    private final ClusterState state;
    private final Map<Partner, Bulletin> confirmed = new HashMap<>();
    private final Map<Partner, NavigableMap<Long, List<PackedReport>>> received = new HashMap<>();
    private long lastNumber;

    Bulletins(Platform platform, Network network, ClusterState state) {
        this.platform = platform;
        this.tuning = platform.tuning().cluster();
        this.network = network;
        this.state = state;
        // A receiver may still keep what an earlier process has sent.
        this.lastNumber = platform.scheduler().random().nextLong(1L << 62);
    }

    void serve(Function<News, Reply> receiver) {
        network.serve(WHOLE, receiver);
        network.serve(CHANGES, changes -> receiver.apply(changes.news.with(read(changes))));
    }

    Bulletin of(Series series, List<PackedReport> reports) {
        return new Bulletin(series, ++lastNumber, reports);
    }

    CompletableFuture<Reply> send(String node, News withoutReports, Bulletin bulletin) {
        if (bulletin.reports.size() < tuning.leastReportsAsChanges
                || state.record().format() < FORMAT_WITH_CHANGES) {
            return network.call(node, WHOLE, withoutReports.with(bulletin.reports), tuning.gossipTimeoutMillis);
        }
        Partner to = new Partner(node, bulletin.series);
        return platform.scope().async(() -> {
            try {
                return send(to, withoutReports, bulletin, confirmed.getOrDefault(to, NONE));
            } catch (TercetException e) {
                if (e.code() != ErrorCode.NOT_FOUND) {
                    throw e;
                }
                confirmed.remove(to);
                return send(to, withoutReports, bulletin, NONE);
            }
        });
    }

    private Reply send(Partner to, News news, Bulletin bulletin, Bulletin confirmedBase) {
        Bulletin base = confirmedBase.number < bulletin.number ? confirmedBase : NONE;
        byte[] reports = bulletin.changesByBase.computeIfAbsent(
                base.number, _ -> new ReportChanges(base.reports).write(bulletin.reports));
        Changes changes = new Changes(news, bulletin.series, bulletin.number, base.number, reports);
        Reply reply = platform.scheduler().await(network.call(to.node, CHANGES, changes, tuning.gossipTimeoutMillis));
        confirmed.merge(to, bulletin, (one, other) -> one.number > other.number ? one : other);
        return reply;
    }

    private List<PackedReport> read(Changes changes) {
        NavigableMap<Long, List<PackedReport>> kept =
                received.computeIfAbsent(new Partner(changes.news.from(), changes.series), _ -> new TreeMap<>());
        List<PackedReport> base = changes.base == NONE.number ? NONE.reports : kept.get(changes.base);
        if (base == null) {
            throw new TercetException(ErrorCode.NOT_FOUND, state.self() + " does not have that bulletin");
        }
        List<PackedReport> reports = new ReportChanges(base).read(changes.reports);
        // Only an earlier process of the sender can have numbers that far ahead.
        kept.keySet().removeIf(number -> number < changes.base || number - changes.number > Integer.MAX_VALUE);
        kept.put(changes.number, reports);
        if (kept.size() > MAX_KEPT) {
            kept.pollFirstEntry();
        }
        return reports;
    }
}
