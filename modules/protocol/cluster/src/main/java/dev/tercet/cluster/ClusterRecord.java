package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.model.Assignment;
import dev.tercet.model.Build;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import dev.tercet.platform.Registry;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the sites have agreed about the cluster itself. It changes rarely.
 *
 * @param version the registry's version of this document
 * @param origin the graph and the tallies are empty at this epoch
 * @param firstEpoch every lane starts after this epoch. It is later than the origin if the cluster was founded on a graph.
 * @param lives by site: how often it has been retired. A node must stop if this has changed since it joined.
 * @param layout where the replicas are now
 * @param rules oldest first, with consecutive numbers
 * @param lastOrder the version in which an operator last changed the sites, the plan, retention or the revocations
 * @param name null unless the cluster has taken its seed over from a backup; see {@link #identity}
 * @param daysFrom null if the days begin with the cluster; see {@link #daysBegin}
 */
public record ClusterRecord(
        int format,
        int version,
        long seed,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long origin,
        long firstEpoch,
        Topology topology,
        List<Integer> lives,
        List<Integer> retired,
        Layout layout,
        Pending pending,
        List<Revocation> revocations,
        List<Rules> rules,
        Territory territory,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int lastOrder,
        @Nullable Long name,
        @Nullable Long daysFrom) {
    public static final String KEY = Registry.CLUSTER_RECORD;
    public static final int FORMAT = Build.FORMAT;

    /** From this format on, tallies keep days. */
    public static final int DAYS_FORMAT = 11;

    /**
     * The changes to the layout that are under way.
     *
     * @param leaving nodes that an operator has removed. Each stays in the topology until it has handed everything over.
     * @param givenUp nodes that have been down for so long that their replicas are made again elsewhere
     * @param invited sites that have been restored, and none of whose nodes has joined since
     */
    public record Pending(
            List<Move> moves,
            List<String> leaving,
            List<String> givenUp,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> invited) {
        public static final Pending NONE = new Pending(List.of(), List.of(), List.of(), List.of());

        public Pending {
            invited = Objects.requireNonNullElse(invited, List.of());
        }

        public Pending withMoves(List<Move> others) {
            return new Pending(others, leaving, givenUp, invited);
        }

        public Pending withLeaving(List<String> others) {
            return new Pending(moves, others, givenUp, invited);
        }

        public Pending withGivenUp(List<String> others) {
            return new Pending(moves, leaving, others, invited);
        }

        private Pending withInvited(List<Integer> others) {
            return new Pending(moves, leaving, givenUp, others);
        }
    }

    public ClusterRecord {
        revocations = Objects.requireNonNullElse(revocations, List.of());
    }

    /** The number of parts is the layout's from now on, whatever the nodes become. */
    public static ClusterRecord first(long seed, long firstEpoch, Topology topology, Layout layout) {
        return first(seed, firstEpoch, firstEpoch, topology, layout, List.of());
    }

    public static ClusterRecord first(
            long seed, long origin, long firstEpoch, Topology topology, Layout layout, List<Revocation> revocations) {
        List<Integer> lives = Collections.nCopies(topology.sites().size(), 0);
        Settings fixed = topology.settings()
                .withParts(layout.parts(), topology.settings().shardsPerPart());
        return new ClusterRecord(
                FORMAT,
                0,
                seed,
                origin,
                firstEpoch,
                topology.with(fixed),
                lives,
                List.of(),
                layout,
                Pending.NONE,
                revocations,
                List.of(new Rules(
                        0,
                        RetentionPolicy.first(fixed.retentionS(), firstEpoch == 0 ? 0 : firstEpoch + 1),
                        Assignment.of(layout.plan()),
                        topology.sites().size(),
                        FORMAT)),
                Territory.founding(topology),
                0,
                null,
                null);
    }

    /** The same version, for a first record. */
    public ClusterRecord named(@Nullable Long other) {
        ObjectNode fields = Json.MAPPER.valueToTree(this);
        return Json.MAPPER.convertValue(fields.put("name", other), ClusterRecord.class);
    }

    /**
     * The stamp after which surges over days have every closing. It is earlier than the cluster if they came from a backup,
     * and later if the cluster had an older format, or has lost a day. Empty in those formats.
     */
    public OptionalLong daysBegin() {
        return format < DAYS_FORMAT
                ? OptionalLong.empty()
                : OptionalLong.of(
                        Objects.requireNonNullElse(daysFrom, settings().stampOf(firstEpoch)));
    }

    /** The same version, for a write that has already made another change. */
    public ClusterRecord andDaysFrom(@Nullable Long stamp) {
        ObjectNode fields = Json.MAPPER.valueToTree(this);
        return Json.MAPPER.convertValue(fields.put("days_from", stamp), ClusterRecord.class);
    }

    /** Tells this cluster from all others. The seed does not, since a restore may keep it. */
    public long identity() {
        return name == null ? seed : name;
    }

    /** The next version, like the other changes below. So one write takes one of these calls. */
    public ClusterRecord with(Topology newTopology, List<Integer> nowRetired, Layout newLayout, Pending nowPending) {
        List<Integer> newLives = IntStream.range(0, newTopology.sites().size())
                .mapToObj(site ->
                        site >= sites() ? 0 : lives.get(site) + (nowRetired.contains(site) && !isRetired(site) ? 1 : 0))
                .toList();
        List<Integer> invited = Stream.concat(nowPending.invited.stream(), retired.stream())
                .filter(site -> !nowRetired.contains(site) && site < newLives.size())
                .toList();
        return new ClusterRecord(
                format,
                version + 1,
                seed,
                origin,
                firstEpoch,
                newTopology,
                newLives,
                nowRetired,
                newLayout,
                nowPending.withInvited(invited),
                revocations,
                rules,
                territory,
                lastOrder,
                name,
                daysFrom);
    }

    public ClusterRecord with(Layout newLayout) {
        return with(topology, retired, newLayout, pending);
    }

    public ClusterRecord with(Topology newTopology) {
        return with(newTopology, retired, layout, pending);
    }

    /** The same version, for a write that has already made another change. */
    public ClusterRecord and(Territory other) {
        return new ClusterRecord(
                format,
                version,
                seed,
                origin,
                firstEpoch,
                topology,
                lives,
                retired,
                layout,
                pending,
                revocations,
                rules,
                other,
                lastOrder,
                name,
                daysFrom);
    }

    /** The same version, for a first record. */
    public ClusterRecord and(Topology other) {
        ObjectNode fields = Json.MAPPER.valueToTree(this);
        return Json.MAPPER.convertValue(fields.set("topology", Json.MAPPER.valueToTree(other)), ClusterRecord.class);
    }

    /** The next version, which builds of an older format refuse. */
    public ClusterRecord inFormat(int newer) {
        ObjectNode fields = Json.MAPPER.valueToTree(this);
        return Json.MAPPER.convertValue(fields.put("format", newer).put("version", version + 1), ClusterRecord.class);
    }

    /** The same version, marked as an operator's change. */
    public ClusterRecord asAnOrder() {
        ObjectNode fields = Json.MAPPER.valueToTree(this);
        return Json.MAPPER.convertValue(fields.put("last_order", version), ClusterRecord.class);
    }

    public ClusterRecord joinedBy(int site) {
        List<Integer> others =
                pending.invited.stream().filter(other -> other != site).toList();
        return with(topology, retired, layout, pending.withInvited(others));
    }

    /** Whether these sites are enough for the registry and for two copies. Only those count that are awaited. */
    public boolean isMajority(IntPredicate sites) {
        int[] voting = voterSites().filter(this::isAwaited).toArray();
        return 2 * IntStream.of(voting).filter(sites).count() > voting.length
                && IntStream.range(0, sites())
                                .filter(this::isAwaited)
                                .filter(sites)
                                .count()
                        >= Math.min(2, sites());
    }

    /** A site comes once for each of its voters. */
    private IntStream voterSites() {
        return topology.voterPlaces().stream().mapToInt(Topology.VoterPlace::site);
    }

    /** See {@link Revocation#merge}. */
    public ClusterRecord revoking(List<Revocation> more) {
        return revoking(more, _ -> false);
    }

    /** The same, and drops the revocations that the new ones make needless. */
    public ClusterRecord revoking(List<Revocation> more, Predicate<Revocation> needless) {
        List<Revocation> all =
                Revocation.merge(revocations.stream().filter(needless.negate()).toList(), more);
        return new ClusterRecord(
                format,
                version + 1,
                seed,
                origin,
                firstEpoch,
                topology,
                lives,
                retired,
                layout,
                pending,
                all,
                rules,
                territory,
                lastOrder,
                name,
                daysFrom);
    }

    /**
     * Changes the newest rules, and appends the result under the next number. The publisher then gives it an epoch.
     *
     * @param schedule any that was published: the rules that it has dropped are dropped here too
     */
    public ClusterRecord withRules(UnaryOperator<Rules> change, Schedule schedule) {
        Rules next = change.apply(newestRulesIn(schedule));
        List<Rules> all = Stream.concat(
                        rules.stream(), Stream.of(next.numbered(newestRules().number() + 1)))
                .filter(some -> some.number() >= schedule.oldest())
                .toList();
        return new ClusterRecord(
                Math.max(format, next.format()),
                version + 1,
                seed,
                origin,
                firstEpoch,
                topology,
                lives,
                retired,
                layout,
                pending,
                revocations,
                all,
                territory,
                lastOrder,
                name,
                daysFrom);
    }

    /** Fails with NOT_READY if they begin something, and have no epoch yet. That lasts for a moment. */
    public Rules newestRulesIn(Schedule schedule) {
        Rules newest = newestRules();
        if (!newest.lacksStart()) {
            return newest;
        }
        if (schedule.newest() != newest.number()) {
            throw new TercetException(ErrorCode.NOT_READY, "the last change of rules has not been given an epoch yet");
        }
        return newest.startingAt(schedule.startOf(newest.number()));
    }

    /** They may not be in force yet. */
    public Rules newestRules() {
        return rules.getLast();
    }

    public Settings settings() {
        return topology.settings();
    }

    public int sites() {
        return topology.sites().size();
    }

    public boolean isRetired(int site) {
        return retired.contains(site);
    }

    /** Whether T stands still without the site. A restored site can have no records before one of its nodes has joined. */
    public boolean isAwaited(int site) {
        return !isRetired(site) && !pending.invited.contains(site);
    }

    /** Whether the node has been removed, or its site retired. Nothing waits for such a node. */
    public boolean isGone(String node) {
        return topology.node(node).isEmpty() || isRetired(topology.siteOf(node));
    }

    public boolean isLeaving(String node) {
        return pending.leaving.contains(node);
    }

    /** Whether the node's replica of the part is new, and has not yet been seen complete. */
    public boolean isFilling(Part part, String node) {
        return !pending.moves.isEmpty()
                && pending.moves.stream()
                        .anyMatch(move ->
                                move.part().equals(part) && move.filling().contains(node));
    }

    /** Why the site may not be retired now, if that is so. */
    public Optional<String> obstacleToRetiring(int site) {
        IntPredicate isLeft = other -> other != site && !isRetired(other);
        if (IntStream.range(0, sites()).filter(isLeft).count() < 2
                || 2 * voterSites().filter(isLeft).count() <= voterSites().count()) {
            return Optional.of("too few sites would be left for two copies and a quorum");
        }
        List<String> lost = topology.nodeNames(site);
        return pending.moves.stream()
                .filter(move -> replicas(move.part()).stream()
                        .allMatch(node -> lost.contains(node) || move.filling().contains(node)))
                .findFirst()
                .map(move -> "it has the only complete copy of part " + nameOf(move.part()));
    }

    /** The nodes that hold the part. At each site, the first that is ready leads. */
    public List<String> replicas(Part part) {
        return layout.replicas(part);
    }

    public List<Part> partsOf(String node) {
        return layout.allParts().stream()
                .filter(part -> replicas(part).contains(node))
                .toList();
    }

    /** What operators call the part, such as oslo/1. */
    public String nameOf(Part part) {
        return topology.nameOf(part.duty(), part.index());
    }

    /** How far back from T subscribers can be asked about. */
    public long historyEpochs() {
        return epochs(1_000L * settings().historyS());
    }

    /** How many epochs span the given time, at least one. */
    public long epochs(long millis) {
        return Math.max(1, millis / settings().epochMs());
    }
}
