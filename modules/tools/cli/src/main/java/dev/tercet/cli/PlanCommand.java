package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.model.TopologyFile;
import dev.tercet.planner.Deployment;
import dev.tercet.planner.Forecast;
import dev.tercet.planner.Planner;
import dev.tercet.planner.Traffic;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "plan",
        description =
                "Show how many machines a load takes at least, which site would count what, and what that costs on the links.")
final class PlanCommand implements Runnable {
    private static final long NEW_EDGES_PER_DAY_OF_A_RECORD_PER_S = 86_400 / 20;
    private static final long USUAL_EDGES = 10_000_000_000L;
    private static final long LARGEST_MEASURED_EDGES = 30_000_000_000L;
    private static final long FASTEST_MEASURED_RECORDS_PER_S = 6_000_000;

    /** Two thirds of what would fill the thread of its leader's tasks (journal/lane-handover.md). */
    private static final long LANE_RECORDS_PER_S = 2_000_000;

    /** A bare number would be taken for seconds, where days are meant. */
    static final class Retention implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            Span.requirePlain(text);
            return new Span.Seconds().convert(text);
        }
    }

    /** @param alternatives by routing, the one in use included */
    record Result(
            Settings.Routing routing,
            Plan plan,
            Forecast forecast,
            Map<String, Forecast> alternatives,
            Deployment deployment) {}

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "A configuration file, which is also validated. Default: the five reference sites.")
    private @Nullable Path file;

    @Option(
            names = "--locality",
            paramLabel = "0..1",
            description = "Of the traffic: 1 is a carrier's, 0 is none. Default: the file's.")
    private @Nullable Double locality;

    @Option(
            names = "--retired",
            split = ",",
            paramLabel = "SITE",
            description = "Show the plan after these sites have been retired.")
    private List<String> retiredNames = List.of();

    @Option(
            names = "--subscribers",
            converter = Amount.class,
            paramLabel = "N",
            description = "In all, divided among the sites as in the file. Default: the file's.")
    private @Nullable Long subscribers;

    @Option(
            names = "--rate",
            converter = Amount.class,
            paramLabel = "N",
            description = "Records a second in all, divided in the same way. Default: the file's.")
    private @Nullable Long rate;

    @Option(
            names = "--retention",
            converter = Retention.class,
            paramLabel = "SPAN",
            description = "How long an edge stays after its last call, such as 90d. Default: the file's.")
    private @Nullable Integer retentionS;

    @Option(
            names = "--edges",
            converter = Amount.class,
            paramLabel = "N",
            description = "Distinct edges to hold. Default: those of one window of retention, or else 10G.")
    private @Nullable Long edges;

    @Option(
            names = "--new-edges-per-day",
            converter = Amount.class,
            paramLabel = "N",
            description = "Growth from then on. Default: 5%% of the records.")
    private @Nullable Long newEdgesPerDay;

    @Option(names = "--machine-cores", paramLabel = "N", description = "Default: 8.")
    private int machineCores = 8;

    @Option(names = "--machine-gib", paramLabel = "N", description = "Memory of a machine. Default: 32.")
    private long machineGib = 32;

    @Option(names = "--machine-disk-gib", paramLabel = "N", description = "Local SSD of a machine. Default: 1800.")
    private long machineDiskGib = 1_800;

    @Option(
            names = "--machine-reads-per-s",
            converter = Amount.class,
            paramLabel = "N",
            description = "Random reads of 4 KiB that this disk serves. Default: 500K.")
    private long machineReadsPerS = 500_000;

    @Mixin
    private Output output;

    @Override
    public void run() {
        if (machineCores < 1
                || machineGib < 1
                || machineDiskGib < 1
                || machineReadsPerS < 1
                || locality != null && !(locality >= 0 && locality <= 1)) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "a machine needs cores, memory and a disk, and locality is from 0 to 1");
        }
        Topology topology = asAsked(file == null ? Topology.halvard() : TopologyFile.read(file));
        Set<Integer> retired = retiredNames.stream().map(topology::site).collect(Collectors.toSet());
        Traffic traffic = Traffic.expected(
                topology,
                Objects.requireNonNullElse(locality, topology.settings().locality()));
        Map<String, Forecast> alternatives = new LinkedHashMap<>();
        for (Settings.Routing routing : Settings.Routing.values()) {
            Topology routed = topology.with(topology.settings().withRouting(routing));
            Plan other = Planner.withoutSites(Planner.plan(routed, traffic), routed, retired, traffic);
            alternatives.put(routing.name().toLowerCase(Locale.ROOT), Forecast.of(routed, retired, traffic, other));
        }
        Plan plan = Planner.withoutSites(Planner.plan(topology, traffic), topology, retired, traffic);
        Forecast forecast = Forecast.of(topology, retired, traffic, plan);
        long recordsPerS =
                topology.sites().stream().mapToLong(Topology.Site::recordsPerS).sum();
        long growth = Objects.requireNonNullElse(newEdgesPerDay, recordsPerS * NEW_EDGES_PER_DAY_OF_A_RECORD_PER_S);
        long ofOneWindow = Deployment.edgesOfOneWindow(topology, growth);
        Deployment.Goal goal = new Deployment.Goal(
                Objects.requireNonNullElse(edges, ofOneWindow > 0 ? ofOneWindow : USUAL_EDGES),
                growth,
                new Deployment.Machine(machineCores, machineGib << 30, machineDiskGib << 30, machineReadsPerS));
        Deployment deployment = Deployment.of(topology, forecast, goal);
        output.print(
                new Result(topology.settings().routing(), plan, forecast, alternatives, deployment),
                () -> String.join(
                        "\n",
                        sizes(deployment, goal) + parts(deployment, topology.settings()) + lanes(topology),
                        caveat(recordsPerS, goal.edges()) + "\n",
                        needs(deployment),
                        placement(topology, plan, forecast),
                        links(topology, forecast),
                        comparison(alternatives)));
    }

    private Topology asAsked(Topology given) {
        if (Objects.equals(subscribers, 0L) || Objects.equals(rate, 0L)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--subscribers and --rate must be above 0");
        }
        Settings settings = given.settings();
        return new Topology(
                given.sites().stream()
                        .map(site -> new Topology.Site(
                                site.name(),
                                site.prefix(),
                                shareOf(subscribers, site, given, Topology.Site::subscribers),
                                shareOf(rate, site, given, Topology.Site::recordsPerS),
                                site.nodes(),
                                site.maxShare(),
                                site.otherPrefixes()))
                        .toList(),
                given.links(),
                retentionS == null ? settings : settings.withForgetting(retentionS, settings.erasureS()));
    }

    private static long shareOf(
            @Nullable Long total, Topology.Site site, Topology given, ToLongFunction<Topology.Site> amount) {
        long all = given.sites().stream().mapToLong(amount).sum();
        double share = all == 0 ? 1.0 / given.sites().size() : (double) amount.applyAsLong(site) / all;
        return total == null ? amount.applyAsLong(site) : Math.round(total * share);
    }

    private static String placement(Topology topology, Plan plan, Forecast forecast) {
        Table table = new Table("REGION", "SITE", "PARTNER", ">SHARE", "DUTY AT", "SHADOW AT", "COUNTS TRIANGLES OF");
        for (int site = 0; site < plan.regions(); site++) {
            List<String> triples = new ArrayList<>();
            for (int a = 0; a < plan.regions(); a++) {
                for (int b = a; b < plan.regions(); b++) {
                    for (int c = b; c < plan.regions(); c++) {
                        if (plan.owner(a, b, c) == site) {
                            triples.add(letter(a) + letter(b) + letter(c));
                        }
                    }
                }
            }
            String partner = plan.partners().get(site).stream()
                    .findFirst()
                    .map(topology::siteName)
                    .orElse(null);
            table.row(
                    letter(site),
                    topology.siteName(site),
                    partner,
                    LoadText.percent(forecast.shares().get(site)),
                    topology.siteName(plan.home(site)),
                    topology.siteName(plan.shadow(site)),
                    String.join(" ", triples));
        }
        return table
                + "A site's share is of two replicas of the whole graph. The partner has the second copy of a site's records.\n";
    }

    private static String links(Topology topology, Forecast forecast) {
        Table table = new Table("LINK", ">ROUND TRIP MS", ">MBIT/S", ">THERE", ">BACK", ">USED");
        for (Topology.Link link : topology.links()) {
            int a = topology.site(link.between().getFirst());
            int b = topology.site(link.between().getLast());
            double there = forecast.mbitS().get(a).get(b);
            double back = forecast.mbitS().get(b).get(a);
            table.row(
                    String.join(" - ", link.between()),
                    Words.decimal(link.roundTripMs(), 0),
                    Words.decimal(link.mbitS(), 0),
                    Words.decimal(there, 1),
                    Words.decimal(back, 1),
                    LoadText.percent(Math.max(there, back) / link.mbitS()));
        }
        return table
                + forecast.excesses().stream()
                        .map(excess -> "Warning: " + excess + ".\n")
                        .collect(Collectors.joining());
    }

    private static String comparison(Map<String, Forecast> alternatives) {
        Table table = new Table("ROUTING", ">WAN COPIES", ">BYTES A RECORD", ">COST", ">LARGEST SHARE", ">ALL SHARES");
        alternatives.forEach((routing, forecast) -> table.row(
                routing,
                Words.decimal(forecast.copies(), 2),
                Words.decimal(forecast.bytesPerRecord(), 1),
                Words.decimal(forecast.cost(), 1),
                LoadText.percent(Collections.max(forecast.shares())),
                LoadText.percent(
                        forecast.shares().stream().mapToDouble(share -> share).sum())));
        return table
                + "Bytes are of edges and count deltas, those for shadows too. Cost is bytes x (price + delay_weight x round trip / 100 ms).\n";
    }

    private static String needs(Deployment deployment) {
        Table table =
                new Table("SITE", ">MACHINES", "SET BY", ">BUSY CORES", ">LEAST MEMORY", ">DISK", ">READS A SECOND");
        for (Deployment.Site site : deployment.sites()) {
            table.row(
                    site.name(),
                    site.machines(),
                    site.limit(),
                    Words.decimal(site.busyCores(), 1),
                    Words.bytes(site.memoryBytes()),
                    Words.bytes(site.diskBytes()),
                    Words.number(site.readsPerS()));
        }
        return table.toString();
    }

    private String sizes(Deployment deployment, Deployment.Goal goal) {
        Deployment.Settled settled = deployment.settled();
        Double days = deployment.daysUntilFull();
        String growth = days == null || (settled != null && settled.edges() < deployment.edgesWhenFull())
                ? ""
                : ", %s days later at %s new edges a day"
                        .formatted(Words.decimal(days, days < 10 ? 1 : 0), Words.number(goal.newEdgesPerDay()));
        return "At least %d machines of %d cores, %d GiB of memory and %d GiB of disk are needed for %s edges, replicas included.\n"
                        .formatted(
                                deployment.machines(),
                                machineCores,
                                machineGib,
                                machineDiskGib,
                                Words.number(goal.edges()))
                + "They would take about %s records/s at most, limited by %s at %s.\n"
                        .formatted(
                                HeadroomText.roughly(deployment.peak().recordsPerS()),
                                deployment.peak().limit(),
                                deployment.peak().site())
                + "With %d machines, two of them can count each part all the time, so that a slow one delays nothing.\n"
                        .formatted(deployment.machinesToRace())
                + "The first site to be full is %s, which runs out of %s at %s edges%s.\n"
                        .formatted(
                                deployment.firstFull().name(),
                                deployment.firstFull().runsOutOf(),
                                Words.number(deployment.edgesWhenFull()),
                                growth)
                + (settled == null || settled.edges() == goal.edges()
                        ? ""
                        : "Under this retention the graph settles at %s edges or more, which take at least %d machines.\n"
                                .formatted(Words.number(settled.edges()), settled.machines()));
    }

    private static String parts(Deployment deployment, Settings settings) {
        int given = settings.parts();
        return "Set \"parts\": %d in the settings before the first start, so that the sites can grow to %d machines each."
                        .formatted(deployment.parts(), 2 * deployment.parts())
                + (given > 0 && 2 * given < deployment.largestSite()
                        ? "\nWarning: the file has \"parts\": %d, which cannot keep a site of %d machines busy. These sizes need more parts."
                                .formatted(given, deployment.largestSite())
                        : given > 0 && deployment.sites().stream().anyMatch(site -> site.leastParts() > given)
                                ? "\nWarning: with the file's \"parts\": %d, this rate is over half of what can be counted."
                                        .formatted(given)
                                : "");
    }

    private static String lanes(Topology topology) {
        long busiestPerS = topology.sites().stream()
                .mapToLong(Topology.Site::recordsPerS)
                .max()
                .orElse(0);
        long lanes = Math.ceilDiv(busiestPerS, LANE_RECORDS_PER_S);
        return lanes > topology.settings().lanesPerSite()
                ? "\nSet \"lanes_per_site\": %d too, since one machine leads each lane.".formatted(lanes)
                : "";
    }

    /** The figures are from docs/performance.md. */
    private static String caveat(long recordsPerS, long edges) {
        return "These figures are fitted to runs with warm caches, and leave half of the cores, disks and reads free."
                + (recordsPerS > FASTEST_MEASURED_RECORDS_PER_S
                        ? "\nWarning: no run has taken " + Words.number(recordsPerS) + " records/s for minutes on end."
                        : "")
                + (edges > LARGEST_MEASURED_EDGES
                        ? "\nWarning: no run has held its rate on over " + Words.number(LARGEST_MEASURED_EDGES)
                                + " edges."
                        : "")
                + "\nMeasure your own machines with `tercet load` before you rely on this.";
    }

    private static String letter(int region) {
        return Character.toString('A' + region);
    }
}
