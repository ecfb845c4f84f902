package dev.tercet.node;

import dev.tercet.api.Status;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Puts a link emulator's byte counts into status. It sees all that crosses a link, which the nodes themselves do not.
 */
record LinkCounters(Path file) implements UnaryOperator<Status> {
    private record Counter(String from, String to, long bytes) {}

    @Override
    public Status apply(Status status) {
        List<Counter> counters;
        try {
            counters = List.of(Json.read(Files.readAllBytes(file), Counter[].class));
        } catch (IOException | UncheckedIOException notWrittenYet) {
            return status;
        }
        List<Status.Link> links = status.links().stream()
                .map(link -> new Status.Link(
                        link.from(), link.to(), bytes(counters, link), link.up(), link.roundTripMs(), link.mbitS()))
                .toList();
        return new Status(
                status.watermark(),
                status.now(),
                status.state(),
                status.node(),
                status.site(),
                status.heldBackBy(),
                status.redundant(),
                status.repairs(),
                status.shortages(),
                status.moves(),
                status.sites(),
                status.nodes(),
                status.buffers(),
                links,
                status.headroom(),
                status.scannedThrough());
    }

    private static long bytes(List<Counter> counters, Status.Link link) {
        return counters.stream()
                .filter(counter ->
                        link.from().equals(counter.from()) && link.to().equals(counter.to()))
                .mapToLong(Counter::bytes)
                .sum();
    }
}
