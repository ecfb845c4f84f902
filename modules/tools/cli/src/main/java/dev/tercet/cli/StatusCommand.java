package dev.tercet.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.api.Moment;
import dev.tercet.api.Status;
import dev.tercet.client.TercetClient;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show T, what holds it back, and whether redundancy is whole.")
final class StatusCommand implements Callable<Integer> {
    private static final Duration WAIT = Duration.ofMinutes(10);
    private static final long POLL_MS = 500;

    @Option(
            names = {"-a", "--all"},
            description = "Also list every node, lane and link, and when stored data was last checked.")
    private boolean all;

    // Turn this on in scripts and monitors, which can then tell the cluster's health from the exit code; there is no
    // gain to measure. It is off so that showing an unhealthy cluster's status does not count as a failure. No journal
    // entry or page in docs/ covers it.
    @Option(
            names = "--check",
            description = "Exit with 1 unless T is fresh, redundancy is whole and nothing is left to move.")
    private boolean check;

    @Option(
            names = "--wait",
            description = "Like --check, but wait for it: 10 minutes since a move last made progress, or --timeout.")
    private boolean wait;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws InterruptedException {
        TercetClient client = wait ? target.client(WAIT) : target.client();
        Instant deadline = Instant.now().plus(target.timeout(WAIT));
        Status status = client.status();
        while (wait && !isHealthy(status) && Instant.now().isBefore(deadline)) {
            Thread.sleep(POLL_MS);
            Status before = status;
            status = client.status();
            if (target.timeout(WAIT).equals(WAIT) && hasProgressed(before.moves(), status.moves())) {
                deadline = Instant.now().plus(WAIT);
            }
        }
        Status last = inOrder(client, status);
        output.print(
                last,
                () -> summary(last) + "\n" + moves(last) + sites(last)
                        + (all
                                ? "\n" + nodes(last) + "\n" + usage(last) + "\n" + lanes(last) + "\n" + links(last)
                                        + "\n" + scrubs(last)
                                : ""));
        return ((check || wait) && !isHealthy(last) ? Exit.FAILED : Exit.DONE).code();
    }

    /** Gives the status a T that is not before any that this user has been shown, nor after any later answer's. */
    private Status inOrder(TercetClient client, Status status) {
        if (status.watermark() == 0) {
            return status;
        }
        WatermarkFile seen = target.seen();
        OptionalLong answered = answeredAt(client, status);
        long shown =
                answered.isPresent() ? seen.raiseTo(answered.getAsLong()) : Math.max(seen.read(), status.watermark());
        if (shown == status.watermark()) {
            return status;
        }
        ObjectNode fields = Json.MAPPER.valueToTree(status);
        return Json.MAPPER.convertValue(fields.put("watermark", shown), Status.class);
    }

    /** A site may have heard of a T that it has not counted. As a floor, that would end its answers in a cut. */
    private static OptionalLong answeredAt(TercetClient client, Status status) {
        try {
            long local = client.withPatience(Duration.ZERO)
                    .count(new Moment(true, 0, null, 0))
                    .watermark();
            return OptionalLong.of(Math.min(local, status.watermark()));
        } catch (TercetException noAnswers) {
            return OptionalLong.empty();
        }
    }

    private static boolean isHealthy(Status status) {
        return status.state() == Status.State.FRESH
                && status.redundant()
                && status.shortages().stream().allMatch(shortage -> shortage.startsWith(Status.OVERLOAD))
                && status.moves().isEmpty();
    }

    private static String summary(Status status) {
        List<String> lines = new ArrayList<>();
        lines.add(status.state() + "  " + Words.watermark(status.watermark(), status.now()) + ", as " + status.node()
                + " sees it");
        for (Status.Cause cause : status.heldBackBy()) {
            lines.add("  held back by " + Words.cause(cause));
            if (cause.remedy() != null) {
                lines.add("    To end the wait, " + cause.remedy() + ".");
            }
        }
        lines.add(status.redundant() ? "Redundancy is whole." : "Redundancy is NOT whole:");
        status.repairs().forEach(repair -> lines.add("  " + repair));
        status.shortages().forEach(shortage -> lines.add("Batches are REFUSED: " + shortage));
        status.searchBehind()
                .ifPresent(behind -> lines.add("The search for rings is " + behind.toSeconds()
                        + " s BEHIND T, so later rings have no alerts yet."));
        if (!status.moves().isEmpty()) {
            lines.add(progress(status.moves()));
        }
        lines.addAll(HeadroomText.of(status));
        lines.add(versions(status));
        // The links of an unreachable or retired site are all down, so they are not listed.
        List<String> gone = status.sites().stream()
                .filter(site -> site.retired() || !site.reachable())
                .map(Status.Site::name)
                .toList();
        status.links().stream()
                .filter(link -> !link.up() && !gone.contains(link.from()) && !gone.contains(link.to()))
                .collect(Collectors.groupingBy(
                        Status.Link::from,
                        LinkedHashMap::new,
                        Collectors.mapping(Status.Link::to, Collectors.joining(", "))))
                .forEach((from, to) -> lines.add("Link down from " + from + " to " + to));
        return String.join("\n", lines) + "\n";
    }

    private static String versions(Status status) {
        Map<String, Long> nodes = status.nodes().stream()
                .filter(Status.Node::up)
                .collect(Collectors.groupingBy(
                        node -> Objects.requireNonNullElse(node.version(), "unknown"),
                        TreeMap::new,
                        Collectors.counting()));
        return nodes.size() == 1
                ? "Version " + nodes.keySet().iterator().next() + "."
                : nodes.entrySet().stream()
                        .map(version -> version.getKey() + " on " + version.getValue())
                        .collect(Collectors.joining(", ", "The nodes' versions differ: ", "."));
    }

    /** A change of plan copies nothing while it waits for its switch, but its time left still shrinks. */
    private static boolean hasProgressed(List<Status.Move> before, List<Status.Move> after) {
        return bytesLeft(after) < bytesLeft(before) || secondsLeftOfPlan(after) < secondsLeftOfPlan(before);
    }

    private static long secondsLeftOfPlan(List<Status.Move> moves) {
        return moves.stream()
                .filter(move -> move.part().equals(Status.Move.TRIPLES))
                .map(Status.Move::secondsLeft)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private static long bytesLeft(List<Status.Move> moves) {
        return moves.stream().mapToLong(Status.Move::bytesLeft).sum();
    }

    private static String progress(List<Status.Move> moves) {
        String time = moves.stream()
                .map(Status.Move::secondsLeft)
                .filter(Objects::nonNull)
                .max(Long::compare)
                .map(seconds -> ", in about " + Words.span(1_000 * seconds))
                .orElse("");
        return "Moves left: " + moves.size() + ", with " + Words.bytes(bytesLeft(moves)) + " to copy" + time + ".";
    }

    /** Of those that have not started, only one for each reason is listed without --all. */
    private String moves(Status status) {
        Set<String> reasons = new HashSet<>();
        List<Status.Move> shown = status.moves().stream()
                .filter(move -> all || move.started() || reasons.add(String.valueOf(move.waitsFor())))
                .toList();
        Table table = new Table("MOVING", "FROM", "TO", ">SIZE", ">LEFT", ">TIME LEFT", "WAITS FOR");
        for (Status.Move move : shown) {
            Long seconds = move.secondsLeft();
            table.row(
                    move.part(),
                    move.from(),
                    move.to(),
                    Words.bytes(move.bytes()),
                    move.started() ? Words.bytes(move.bytesLeft()) : "waiting",
                    seconds == null ? null : Words.span(1_000 * seconds),
                    move.waitsFor());
        }
        return shown.isEmpty() ? "" : table + "\n";
    }

    private static Table sites(Status status) {
        Table table = new Table("SITE", "STATE", ">SEALED", ">COUNTED", ">NODES UP", "DOWN", "REGIONS");
        for (Status.Site site : status.sites()) {
            List<Status.Node> nodes = status.nodes().stream()
                    .filter(node -> node.site().equals(site.name()))
                    .toList();
            List<String> down = nodes.stream()
                    .filter(node -> !node.up())
                    .map(Status.Node::name)
                    .toList();
            table.row(
                    site.name(),
                    site.retired() ? "retired" : site.reachable() ? "up" : "UNREACHABLE",
                    age(status, site.sealed()),
                    age(status, site.counted()),
                    nodes.size() - down.size() + " of " + nodes.size(),
                    String.join(" ", down),
                    site.regions().stream()
                            .map(region -> region.name() + " (" + String.join(" ", region.prefixes()) + ")")
                            .collect(Collectors.joining(", ")));
        }
        return table;
    }

    private static Table nodes(Status status) {
        Table table =
                new Table("NODE", "STATE", "VERSION", ">LAG", ">MEMORY", ">BUDGET", ">DISK FREE", ">SKEW", "ROLES");
        for (Status.Node node : status.nodes()) {
            table.row(
                    node.name(),
                    node.up() ? "up" : "DOWN",
                    node.version(),
                    status.watermark() == 0 ? null : Words.span(node.lagMs()),
                    Words.bytes(node.memoryBytes()),
                    Words.bytes(node.memoryBudgetBytes()),
                    Words.bytes(node.diskFreeBytes()),
                    Words.span(node.clockSkewMs()),
                    String.join(", ", node.roles()));
        }
        return table;
    }

    private static Table usage(Status status) {
        Table table = new Table("NODE", "MEMORY", "TIME OF ITS BUSIEST LEADER");
        for (Status.Node node : status.nodes()) {
            table.row(
                    node.name(),
                    listed(node.usage().memory(), Words::bytes),
                    listed(node.usage().leaderTime(), percent -> percent + "%"));
        }
        return table;
    }

    /** It leaves out the amounts that are zero. */
    private static <N extends Number> String listed(Map<String, N> amounts, Function<N, String> words) {
        return amounts.entrySet().stream()
                .filter(amount -> amount.getValue().longValue() > 0)
                .map(amount -> amount.getKey() + " " + words.apply(amount.getValue()))
                .collect(Collectors.joining(", "));
    }

    private static Table lanes(Status status) {
        Table table = new Table("LANE", "LEADER", "SECOND COPY AT", ">SEALED", ">BACKLOG", ">LIMIT", ">RECORDS");
        for (Status.Buffer lane : status.buffers()) {
            table.row(
                    lane.lane(),
                    lane.node(),
                    lane.partner(),
                    age(status, lane.sealed()),
                    Words.bytes(lane.bytes()),
                    Words.bytes(lane.limitBytes()),
                    Words.number(lane.records()));
        }
        return table;
    }

    private static Table links(Status status) {
        Table table = new Table("FROM", "TO", ">ROUND TRIP", ">SENT");
        for (Status.Link link : status.links()) {
            table.row(
                    link.from(), link.to(), link.up() ? link.roundTripMs() + " ms" : "DOWN", Words.bytes(link.bytes()));
        }
        return table;
    }

    private static Table scrubs(Status status) {
        Table table = new Table("NODE", "DATA", ">CHECKED", ">TIMES DAMAGED", "STATE");
        for (Status.Node node : status.nodes()) {
            for (Status.Scrub scrub : node.scrubs()) {
                table.row(
                        node.name(),
                        scrub.name(),
                        scrub.checked() == null ? "never" : age(status, scrub.checked()),
                        Words.number(scrub.timesDamaged()),
                        scrub.problem() == null ? "verified" : scrub.problem());
            }
        }
        return table;
    }

    private static @Nullable String age(Status status, long stamp) {
        return stamp <= 0 ? null : Words.span(Math.max(0, status.now() - stamp)) + " ago";
    }
}
