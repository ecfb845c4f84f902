package dev.tercet.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file: sites, their nodes, the links between them, and settings. A site's number is its position.
 */
public record Topology(List<Site> sites, List<Link> links, Settings settings) {
    /** With 512 MB, four parts were led safely, and eight were not. See journal/bounded-heap.md. */
    private static final long HEAP_MB_PER_PART = 64;

    private static final long BASE_HEAP_MB = 96;

    private static final int SMALL_SITE_NODES = 4;
    private static final int LARGE_SITE_NODES = 16;

    /** However few parts a node leads, it must also read and encode the largest batches. */
    public static final long LEAST_HEAP_MB = 352;

    public Topology(List<Site> sites, List<Link> links, @Nullable Settings settings) {
        this.sites = sites;
        this.links = links;
        this.settings = settings == null ? Settings.DEFAULT : settings;
    }

    /**
     * @param prefix {@link #NO_REGION} for a site that is no subscriber's home. It has lanes and may hold replicas, but
     *     has no duty of its own and no voter.
     * @param otherPrefixes more prefixes of its region
     * @param recordsPerS the expected rate, which guides the planner and caps ingest after an outage; 0 by default,
     *     since only the operator knows it. Set it in production: after an outage T moved at about 2.9 times the clock
     *     with a cap of 1.25 times the site's rate, and at 1.3 to 2.4 with twice that cap (journal/catching-up.md). The
     *     gain over 0 was not measured.
     * @param maxShare the largest share of the whole graph that the site can hold, from 0 to 1; null for no limit. Set
     *     it to keep the planner from overfilling a site with small disks (journal/placement.md); the gain was not
     *     measured. It is unset because too small a share leaves an added site without local answers.
     */
    public record Site(
            String name,
            String prefix,
            long subscribers,
            long recordsPerS,
            List<Node> nodes,
            @Nullable Double maxShare,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> otherPrefixes) {
        public static final String NO_REGION = "none";

        public Site {
            nodes = nodes == null ? List.of() : nodes;
            otherPrefixes = otherPrefixes == null ? List.of() : otherPrefixes;
        }

        public Site(
                String name,
                String prefix,
                long subscribers,
                long recordsPerS,
                List<Node> nodes,
                @Nullable Double maxShare) {
            this(name, prefix, subscribers, recordsPerS, nodes, maxShare, List.of());
        }

        public Site(String name, String prefix, long subscribers, long recordsPerS, List<Node> nodes) {
            this(name, prefix, subscribers, recordsPerS, nodes, null);
        }

        public Site withNodes(List<Node> others) {
            return new Site(name, prefix, subscribers, recordsPerS, others, maxShare, otherPrefixes);
        }

        public boolean hasRegion() {
            return !NO_REGION.equals(prefix);
        }

        public List<String> prefixes() {
            return hasRegion()
                    ? Stream.concat(Stream.of(prefix), otherPrefixes.stream()).toList()
                    : otherPrefixes;
        }
    }

    /** A node listens on five consecutive ports for other nodes, and on one for clients. */
    public record Node(String name, String host, int port, int httpPort) {
        public int bookiePort() {
            return port + 1;
        }

        public int registryPort() {
            return port + 2;
        }

        public int quorumPort() {
            return port + 3;
        }

        public int electionPort() {
            return port + 4;
        }

        /** Where calls and ledger traffic from other sites come in. It is the last of the node's run of ports. */
        public int tunnelPort() {
            return port + 5;
        }
    }

    /** @param price of a byte on this link, in any unit that all links share; null for 1 */
    public record Link(
            List<String> between,
            double roundTripMs,
            double mbitS,
            @Nullable Double price) {
        public Link(List<String> between, double roundTripMs, double mbitS) {
            this(between, roundTripMs, mbitS, null);
        }
    }

    /** The node with this place in the site's list runs a voter of the registry. */
    public record VoterPlace(int site, int place) {
        public Node holder(Topology topology) {
            return topology.sites().get(site).nodes().get(place);
        }
    }

    public static Topology halvard() {
        try (InputStream in = Topology.class.getResourceAsStream("halvard.json")) {
            return Json.read(in.readAllBytes(), Topology.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Topology with(Settings other) {
        return new Topology(sites, links, other);
    }

    /** The first so many sites each have a region, a duty and a voter. Any further sites have none. */
    public int regions() {
        return (int) sites.stream().filter(Site::hasRegion).count();
    }

    /**
     * The least heap with which a node can count the largest batches. It goes by the parts that the node leads while
     * its site is whole, which usually has two duties. So no failure elsewhere can keep the node from starting.
     */
    public long leastHeapMb(String node) {
        int led = Math.ceilDiv(2 * parts(), nodeNames(siteOf(node)).size());
        return Math.max(LEAST_HEAP_MB, BASE_HEAP_MB + HEAP_MB_PER_PART * led);
    }

    /** What to ask the JVM for, since some collectors keep a part of the heap to themselves. */
    public static long heapOptionMb(long usableMb) {
        return usableMb * 8 / 7;
    }

    /** The parts of each duty. */
    public int parts() {
        int largest = sites.stream().mapToInt(site -> site.nodes().size()).max().orElse(0);
        return settings.parts() > 0 ? settings.parts() : Math.min(partsFor(largest), settings.mostParts());
    }

    /**
     * An epoch's messages grow with the square of the parts, and so does the chance that it meets a slow machine. So a
     * small site has two parts for each node and can grow, while a large one has a pair of nodes race for each part.
     */
    public static int partsFor(int nodes) {
        if (nodes <= SMALL_SITE_NODES) {
            return Math.max(4, 2 * nodes);
        }
        return nodes < LARGE_SITE_NODES ? nodes : Math.ceilDiv(nodes, 2);
    }

    /** The same sites and nodes, at the addresses that the other topology gives them, where it has them. */
    public Topology withAddressesOf(Topology other) {
        List<Site> moved = sites.stream()
                .map(site -> site.withNodes(site.nodes().stream()
                        .map(node -> other.node(node.name()).orElse(node))
                        .toList()))
                .toList();
        return new Topology(moved, links, settings);
    }

    /** The first node of each site that has a region. With two such sites, also the first second node that there is. */
    public List<VoterPlace> voterPlaces() {
        return Stream.concat(placesAt(0), placesAt(1).limit(regions() == 2 ? 1 : 0))
                .toList();
    }

    public List<String> voters() {
        return voterPlaces().stream().map(place -> place.holder(this).name()).toList();
    }

    /** A voter's place goes to the first node of its site that is no voter, so that all other voters keep theirs. */
    public Topology withoutNode(String name) {
        List<String> voters = voters();
        List<Site> others = new ArrayList<>();
        for (Site site : sites) {
            List<Node> nodes = new ArrayList<>(site.nodes());
            int place = nodes.stream().map(Node::name).toList().indexOf(name);
            int spare = (int)
                    nodes.stream().filter(node -> voters.contains(node.name())).count();
            if (place >= 0 && place < spare && spare < nodes.size()) {
                nodes.set(place, nodes.remove(spare));
            } else if (place >= 0) {
                nodes.remove(place);
            }
            others.add(site.withNodes(List.copyOf(nodes)));
        }
        return new Topology(List.copyOf(others), links, settings);
    }

    /** Takes them out in the order in which a cluster lets them go: voters last, and in the order of their list. */
    public Topology withoutNodes(Collection<String> names) {
        Topology rest = this;
        for (String name : nodeNames().stream()
                .filter(names::contains)
                .sorted(Comparator.comparing(voters()::contains))
                .toList()) {
            rest = rest.withoutNode(name);
        }
        return rest;
    }

    public List<String> nodeNames() {
        return sites.stream()
                .flatMap(site -> site.nodes().stream())
                .map(Node::name)
                .toList();
    }

    /** The nodes to which the other topology gives a different host or port. */
    public List<Node> nodesMovedIn(Topology other) {
        return sites.stream()
                .flatMap(site -> site.nodes().stream())
                .filter(node -> !other.node(node.name()).orElse(node).equals(node))
                .toList();
    }

    public String siteName(int site) {
        return sites.get(site).name();
    }

    /** What operators call a site's lane or part, such as oslo/1. */
    public String nameOf(int site, int index) {
        return siteName(site) + "/" + index;
    }

    public int site(String name) {
        for (int site = 0; site < sites.size(); site++) {
            if (siteName(site).equals(name)) {
                return site;
            }
        }
        throw new TercetException(ErrorCode.NOT_FOUND, "there is no site named " + name);
    }

    public List<String> nodeNames(int site) {
        List<String> names = new ArrayList<>(sites.get(site).nodes().size());
        for (Node node : sites.get(site).nodes()) {
            names.add(node.name());
        }
        return Collections.unmodifiableList(names);
    }

    public Optional<Node> node(String name) {
        for (Site site : sites) {
            for (Node node : site.nodes()) {
                if (node.name().equals(name)) {
                    return Optional.of(node);
                }
            }
        }
        return Optional.empty();
    }

    public int siteOf(String node) {
        for (int site = 0; site < sites.size(); site++) {
            for (Node candidate : sites.get(site).nodes()) {
                if (candidate.name().equals(node)) {
                    return site;
                }
            }
        }
        throw new TercetException(ErrorCode.NOT_FOUND, "there is no node named " + node);
    }

    public Link link(int a, int b) {
        for (Link link : links) {
            if (link.between().contains(siteName(a)) && link.between().contains(siteName(b))) {
                return link;
            }
        }
        throw new NoSuchElementException("no link joins " + siteName(a) + " and " + siteName(b));
    }

    public double roundTripMs(int a, int b) {
        return a == b ? 0 : link(a, b).roundTripMs();
    }

    private Stream<VoterPlace> placesAt(int place) {
        return IntStream.range(0, regions())
                .filter(site -> sites.get(site).nodes().size() > place)
                .mapToObj(site -> new VoterPlace(site, place));
    }
}
