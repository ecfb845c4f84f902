package dev.tercet.http;

import dev.tercet.api.Headroom;
import dev.tercet.api.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Status as gauges. Each node reports its own figures and its site's links, so series grow in step with the cluster.
 */
final class StatusGauges {
    private record Family(MultiGauge gauge, Function<Status, Stream<MultiGauge.Row<?>>> rows) {}

    private final MeterRegistry registry;
    private final List<Family> families = new ArrayList<>();

    StatusGauges(MeterRegistry registry) {
        this.registry = registry;
        cluster(
                "watermark.age.seconds",
                "How far T is behind the agreed time",
                status -> (status.now() - status.watermark()) / 1e3);
        cluster("frozen", "1 while T stands still", status -> bit(status.state() == Status.State.FROZEN));
        cluster(
                "redundant",
                "1 while everything has all its copies, and they are verified",
                status -> bit(status.redundant()));
        cluster(
                "repairs",
                "Things that have fewer copies than they should",
                status -> status.repairs().size());
        cluster(
                "moves",
                "Replicas that have yet to move",
                status -> status.moves().size());
        cluster(
                "nodes.down",
                "Nodes that are not heard from",
                status -> status.nodes().stream().filter(node -> !node.up()).count());
        add(
                "member",
                "1, with this node's name and site",
                status -> Stream.of(row(Tags.of("node", status.node(), "site", status.site()), 1)));
        add(
                "held.back",
                "1 for each thing that holds T back",
                status -> status.heldBackBy().stream()
                        .map(cause -> Tags.of("kind", cause.kind(), "name", cause.name()))
                        .distinct()
                        .map(tags -> row(tags, 1)));
        add(
                "site.reachable",
                "1 for each site in service that is heard from",
                status -> status.sites().stream()
                        .filter(site -> !site.retired())
                        .map(site -> row(Tags.of("name", site.name()), bit(site.reachable()))));
        add(
                "reserve.ratio",
                "The share of its time that the cluster's busiest leader is idle",
                status -> status.reservePercent().stream().mapToObj(percent -> row(Tags.empty(), percent / 100.0)));
        add(
                "capacity.used.ratio",
                "The estimated share of the cluster's capacity that is in use, with the resource that limits it",
                status -> Stream.ofNullable(status.headroom().capacity())
                        .map(capacity -> row(
                                Tags.of(
                                        "limited_by",
                                        capacity.limitedBy().name().toLowerCase(Locale.ROOT)),
                                capacity.usedPercent() / 100.0)));
        add(
                "capacity.records.per.second",
                "The estimated rate that the cluster could take",
                status -> Stream.ofNullable(status.headroom().capacity())
                        .map(capacity -> row(Tags.empty(), capacity.recordsPerS())));
        supply("disk", Headroom::disk);
        supply("memory", Headroom::memory);
        add(
                "memory.held.bytes",
                "This node's memory, by what holds it",
                status -> status.nodes().stream()
                        .filter(node -> node.name().equals(status.node()))
                        .flatMap(node -> node.usage().memory().entrySet().stream())
                        .map(held -> row(Tags.of("by", held.getKey()), held.getValue())));
        node("lag.seconds", "How far this node's counting is behind", node -> node.lagMs() / 1e3);
        node("memory.bytes", "Held by the graph and the tallies", Status.Node::memoryBytes);
        node("memory.budget.bytes", "What the graph and the tallies may hold", Status.Node::memoryBudgetBytes);
        node("disk.free.bytes", "Free in the data folder", Status.Node::diskFreeBytes);
        node("clock.skew.seconds", "This node's clock against the agreed time", node -> node.clockSkewMs() / 1e3);
        scrub(
                "scrub.checked.timestamp.seconds",
                "When the last successful check of stored data began; 0 if there was none since it was opened",
                scrub -> scrub.checked() == null ? 0 : scrub.checked() / 1e3);
        scrub("scrub.verified", "1 unless it is damaged, unchecked or overdue", scrub -> bit(scrub.problem() == null));
        scrub("scrub.times.damaged", "How often damage was found since the node started", Status.Scrub::timesDamaged);
        buffer("buffer.bytes", "Saved by a lane and not yet counted", Status.Buffer::bytes);
        buffer("buffer.limit.bytes", "Where a lane starts to refuse", Status.Buffer::limitBytes);
        link("link.up", "1 while the link carries traffic", link -> bit(link.up()));
        link("link.sent.bytes", "Sent over the link so far", Status.Link::bytes);
        link(
                "link.round.trip.seconds",
                "As measured; NaN while down",
                link -> link.roundTripMs() < 0 ? Double.NaN : link.roundTripMs() / 1e3);
    }

    void show(Optional<Status> status) {
        families.forEach(family ->
                family.gauge().register(status.stream().flatMap(family.rows()).toList(), true));
    }

    private void cluster(String name, String description, Function<Status, Number> value) {
        add(name, description, status -> Stream.of(row(Tags.empty(), value.apply(status))));
    }

    private void node(String name, String description, Function<Status.Node, Number> value) {
        add(
                name,
                description,
                status -> status.nodes().stream()
                        .filter(node -> node.name().equals(status.node()))
                        .map(node -> row(Tags.empty(), value.apply(node))));
    }

    private void supply(String name, Function<Headroom, Headroom.@Nullable Supply> supply) {
        add(
                name + ".lasts.seconds",
                "Until the first node runs out of " + name + " at its recent pace; absent if none is filling",
                status -> Stream.ofNullable(supply.apply(status.headroom()))
                        .map(first -> row(Tags.of("name", first.node()), first.secondsLeft())));
    }

    private void scrub(String name, String description, Function<Status.Scrub, Number> value) {
        add(
                name,
                description,
                status -> status.nodes().stream()
                        .filter(node -> node.name().equals(status.node()))
                        .flatMap(node -> node.scrubs().stream())
                        .map(scrub -> row(Tags.of("name", scrub.name()), value.apply(scrub))));
    }

    private void buffer(String name, String description, Function<Status.Buffer, Number> value) {
        add(
                name,
                description,
                status -> status.buffers().stream()
                        .filter(buffer -> status.node().equals(buffer.node()))
                        .map(buffer -> row(Tags.of("lane", buffer.lane()), value.apply(buffer))));
    }

    private void link(String name, String description, Function<Status.Link, Number> value) {
        add(
                name,
                description,
                status -> status.links().stream()
                        .filter(link -> link.from().equals(status.site()))
                        .map(link -> row(Tags.of("from", link.from(), "to", link.to()), value.apply(link))));
    }

    private void add(String name, String description, Function<Status, Stream<MultiGauge.Row<?>>> rows) {
        families.add(new Family(
                MultiGauge.builder("tercet." + name).description(description).register(registry), rows));
    }

    private static MultiGauge.Row<?> row(Tags tags, Number value) {
        return MultiGauge.Row.of(tags, value);
    }

    private static int bit(boolean value) {
        return value ? 1 : 0;
    }
}
