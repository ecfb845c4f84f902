package dev.tercet.membership;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Registry;
import dev.tercet.runtime.Rpc;
import dev.tercet.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Spreads reports, progress and the time.
 *
 * <p>Nodes of one site talk to each other directly. Only a site's spokesman, its first live node, talks to other sites,
 * and now and then passes on what third sites said, so that news goes round a dead link.
 */
final class Gossip {
    private static final long SHORTEST_TICK_MILLIS = 100;
    private static final long LONGEST_TICK_MILLIS = 250;
    private static final long CALL_TIMEOUT_MILLIS = 2_000;
    private static final long LINK_SILENCE_MILLIS = 4_000;
    private static final long RETARGET_MILLIS = 1_000;
    private static final long DEAF_MILLIS = 1_500;
    private static final int IDLE_TICKS = 3;
    private static final int HEARSAY_TICKS = 6;

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record News(String from, int site, int recordVersion, Progress progress, List<Report> reports) {}

    /**
     * @param clocksMillis the node's wall clock, and for a caller at another site, also those of its neighbours
     * @param agreedMillis null while the time is in doubt
     * @param bounds only from a spokesman that hears a quorum of clocks, and only for its own site
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Echo(
            String spokesman,
            int recordVersion,
            List<Long> clocksMillis,
            Long agreedMillis,
            ClockReadings.Bounds bounds) {}

    private static final Rpc<News, Echo> TELL = new Rpc<>("gossip", News.class, Echo.class);

    /** The way to one other site. */
    private static final class Line {
        String target;
        long targetHeardMillis;
        long answeredMillis;
        int roundTripMillis = -1;
    }

    private final Platform platform;
    private final Scheduler scheduler;
    private final Membership membership;
    private final ClockReadings readings;
    private final List<Line> lines = new ArrayList<>();
    private int newestRecordVersion;
    private long echoedMillis;
    private boolean wasSpokesman;

    Gossip(Platform platform, Membership membership) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.membership = membership;
        this.readings = new ClockReadings(scheduler, platform.tuning().cluster(), membership.site());
        for (int site = 0; site < membership.record().sites(); site++) {
            lines.add(new Line());
        }
    }

    void start() {
        membership.network().serve(TELL, this::receive);
        // With long epochs there is less news, but liveness still needs several ticks a second.
        long tickMillis = Math.clamp(
                membership.record().topology().settings().epochMs() / 2, SHORTEST_TICK_MILLIS, LONGEST_TICK_MILLIS);
        platform.scope().spawn("gossip", () -> {
            for (long tick = 0; ; tick++) {
                speak(tick);
                scheduler.sleep(tickMillis);
            }
        });
        platform.scope().spawn("record watch", this::followRecord);
    }

    private void speak(long tick) {
        membership.ticked();
        ClusterRecord record = membership.record();
        AgreedClock clock = membership.clock();
        String spokesman = membership.spokesman();
        // A node that has just started or woken has not yet heard those ahead of it.
        boolean isSpokesman = spokesman.equals(membership.self())
                && (membership.isSettled()
                        || wasSpokesman
                        || record.topology()
                                .nodeNames(membership.site())
                                .getFirst()
                                .equals(spokesman));
        if (isSpokesman && !wasSpokesman) {
            inheritLines();
        }
        wasSpokesman = isSpokesman;
        Report own = membership
                .reporter()
                .next(
                        record.topology(),
                        clock,
                        membership.mesh().paths().brokenSites(),
                        membership.slowLinks().complaints(),
                        isSpokesman ? lookout() : null);
        membership.hear(List.of(own));

        boolean toEveryone = tick % IDLE_TICKS == 0;
        List<Report> forPeers = isSpokesman && toEveryone ? membership.recentReports(_ -> true) : List.of(own);
        for (String peer : record.topology().nodeNames(membership.site())) {
            if (!peer.equals(membership.self()) && (toEveryone || isSpokesman || peer.equals(spokesman))) {
                tell(peer, forPeers, (echo, roundTrip) -> {
                    readings.heardNeighbour(peer, echo.clocksMillis.getFirst(), roundTrip);
                    if (echo.bounds != null) {
                        clock.keepWithin(echo.bounds.after(roundTrip));
                    }
                });
            }
        }
        if (isSpokesman) {
            readings.bounds(record).ifPresent(clock::keepWithin);
            for (int site = 0; site < record.sites(); site++) {
                if (site != membership.site() && !record.isRetired(site)) {
                    tellSite(site, tick % HEARSAY_TICKS == 0);
                }
            }
        }
    }

    private void tellSite(int site, boolean withHearsay) {
        Line line = lines.get(site);
        List<String> nodes = membership.record().topology().nodeNames(site);
        if (line.target == null || scheduler.monotonicMillis() - line.targetHeardMillis > RETARGET_MILLIS) {
            aim(line, nodes.get(line.target == null ? 0 : (nodes.indexOf(line.target) + 1) % nodes.size()));
        }
        List<Report> reports = membership.recentReports(of -> of == membership.site() || withHearsay && of != site);
        String target = line.target;
        tell(target, reports, (echo, roundTrip) -> {
            line.answeredMillis = scheduler.monotonicMillis();
            line.roundTripMillis = roundTrip;
            // A stand-in may still name a spokesman who has died; the real one will call us.
            if (echo.spokesman.equals(target)) {
                aim(line, target);
            }
            readings.heardSite(site, echo.clocksMillis, roundTrip);
        });
    }

    private void aim(Line line, String target) {
        line.target = target;
        line.targetHeardMillis = scheduler.monotonicMillis();
    }

    private void tell(String node, List<Report> reports, BiConsumer<Echo, Integer> onEcho) {
        // A node that is heard but hears nobody is of no use, so it lets itself be taken for dead.
        boolean isDeaf = membership.isSettled() && scheduler.monotonicMillis() - echoedMillis > DEAF_MILLIS;
        News news = new News(
                membership.self(),
                membership.site(),
                membership.record().version(),
                membership.progress(),
                isDeaf ? List.of() : reports);
        platform.scope().spawn("tell", () -> {
            long start = scheduler.monotonicMillis();
            try {
                Echo echo = scheduler.await(membership.network().call(node, TELL, news, CALL_TIMEOUT_MILLIS));
                echoedMillis = scheduler.monotonicMillis();
                newestRecordVersion = Math.max(newestRecordVersion, echo.recordVersion);
                int roundTripMillis = (int) (scheduler.monotonicMillis() - start);
                if (echo.agreedMillis != null) {
                    membership.clock().adopt(echo.agreedMillis, roundTripMillis);
                }
                onEcho.accept(echo, roundTripMillis);
            } catch (TercetException silence) {
                // Silence is the signal: the node's report and the line both grow old.
            }
        });
    }

    private Echo receive(News news) {
        newestRecordVersion = Math.max(newestRecordVersion, news.recordVersion);
        membership.learn(news.progress);
        membership.hear(news.reports);
        if (news.site != membership.site() && !news.reports.isEmpty()) {
            aim(lines.get(news.site), news.from);
        }
        AgreedClock clock = membership.clock();
        boolean isNeighbour = news.site == membership.site();
        return new Echo(
                membership.spokesman(),
                membership.record().version(),
                isNeighbour ? List.of(scheduler.wallMillis()) : readings.ownSiteMillis(),
                clock.isTrusted() ? clock.nowMillis() : null,
                isNeighbour && wasSpokesman
                        ? readings.bounds(membership.record()).orElse(null)
                        : null);
    }

    /** A new spokesman starts from what the last one saw, so that the handover does not look like dead links. */
    private void inheritLines() {
        for (int site = 0; site < lines.size(); site++) {
            lines.get(site).roundTripMillis = membership.roundTripMillis(membership.site(), site);
            lines.get(site).answeredMillis = scheduler.monotonicMillis();
        }
    }

    private Report.Lookout lookout() {
        long now = scheduler.monotonicMillis();
        return new Report.Lookout(
                membership.record().topology().nodeNames(membership.site()).stream()
                        .filter(node -> !membership.isAlive(node))
                        .toList(),
                lines.stream()
                        .map(line -> now - line.answeredMillis < LINK_SILENCE_MILLIS ? line.roundTripMillis : -1)
                        .toList());
    }

    /** Reads the record when somebody has a newer one, and now and then anyway. */
    private void followRecord() {
        while (true) {
            membership
                    .changed()
                    .await(() -> newestRecordVersion > membership.record().version(), 30_000);
            try {
                Registry.Document document = scheduler.await(platform.registry().read(ClusterRecord.KEY));
                if (document.version() > membership.record().version()) {
                    membership.learn(Json.read(document.bytes(), ClusterRecord.class));
                }
            } catch (TercetException noQuorum) {
                scheduler.sleep(500);
            }
        }
    }
}
