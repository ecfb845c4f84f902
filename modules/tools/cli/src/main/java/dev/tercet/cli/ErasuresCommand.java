package dev.tercet.cli;

import dev.tercet.api.Privacy;
import dev.tercet.client.TercetClient;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "erasures",
        description = "Say whether erased numbers have left the disks, or export the list of erasures.")
final class ErasuresCommand implements Callable<Integer> {
    static final String WHAT_STAYS =
            "Surges still count what others closed with an erased number, and questions about earlier times can still name it.\n"
                    + "The audit logs, backups and exports keep the numbers. Notes lose them as they are usually written, but keep names.";

    /**
     * @param lost how many were given up with a lane's records, and have not been made again
     * @param due when the last of those that are left should be gone, or null if none is left
     */
    private record Result(
            long erased,
            long purged,
            long lost,
            @Nullable Long due,
            long purgedThrough,
            List<Privacy.Holder> holders) {}

    @Option(
            names = "--subscriber",
            paramLabel = "NUMBER",
            converter = SubscriberNumber.class,
            description = "Ask only about this number's erasures.")
    private @Nullable Long subscriber;

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description =
                    "Add the list to this file, for 'tercet erase --again' after a restore. Its fingerprints reveal the numbers, so guard it like a backup.")
    private @Nullable Path out;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        TercetClient client = target.client();
        Privacy.OrderPage list = client.allErasures();
        if (out != null) {
            new ErasureFile(out).add(list);
            output.note("The list is in " + out + ".");
        }
        List<Privacy.Order> orders = subscriber == null ? list.erasures() : ordersOf(subscriber, list);
        Privacy.Purge purge = client.purge();
        List<Privacy.Order> left = orders.stream()
                .filter(order -> order.done() > purge.purgedThrough())
                .toList();
        Long due = left.stream()
                .map(order -> order.done() + 1_000 * purge.erasureS())
                .max(Long::compare)
                .orElse(null);
        Result result = new Result(
                count(orders),
                count(orders) - count(left),
                stillLost(list).size(),
                due,
                purge.purgedThrough(),
                left.isEmpty() ? List.of() : purge.holders());
        output.print(result, () -> describe(result));
        return 0;
    }

    private static List<Privacy.Order> ordersOf(long number, Privacy.OrderPage list) {
        String fingerprint = Privacy.fingerprint(list.salt(), number);
        if (stillLost(list).contains(fingerprint)) {
            throw new TercetException(
                    ErrorCode.NOT_FOUND,
                    "the last erasure of " + number + " was lost with its lane's records; erase it again");
        }
        List<Privacy.Order> orders = list.erasures().stream()
                .filter(order -> order.fingerprints().contains(fingerprint))
                .map(order -> new Privacy.Order(order.stamp(), order.done(), List.of(fingerprint)))
                .toList();
        if (orders.isEmpty()) {
            throw new TercetException(ErrorCode.NOT_FOUND, "no erasure of " + number + " is listed");
        }
        return orders;
    }

    /** The fingerprints whose last erasure was lost. An exported list has the lost orders among the others too. */
    static Set<String> stillLost(Privacy.OrderPage list) {
        Map<String, Long> lost = new HashMap<>();
        list.lost().forEach(order -> order.fingerprints().forEach(one -> lost.merge(one, order.stamp(), Math::max)));
        Set<Privacy.Order> lostOrders = Set.copyOf(list.lost());
        list.erasures().stream()
                .filter(order -> !lostOrders.contains(order))
                .forEach(order -> order.fingerprints()
                        .forEach(one ->
                                lost.computeIfPresent(one, (_, stamp) -> order.stamp() >= stamp ? null : stamp)));
        return lost.keySet();
    }

    private static long count(List<Privacy.Order> orders) {
        return orders.stream().mapToLong(order -> order.fingerprints().size()).sum();
    }

    private static String describe(Result result) {
        String summary = "Erasures: " + Words.number(result.erased)
                + ". Gone from every node's graph, tallies, lanes and alerts: " + Words.number(result.purged) + ".\n"
                + (result.lost == 0
                        ? ""
                        : "Lost with a lane's records, and to be made again: " + Words.number(result.lost)
                                + ". --subscriber says whether a number is among them.\n")
                + WHAT_STAYS;
        if (result.due == null) {
            return summary;
        }
        Table table = new Table("NODE", "WHAT", "PURGED THROUGH");
        result.holders.forEach(holder -> table.row(
                holder.node(),
                holder.what(),
                holder.through() == 0 ? "not known yet" : Instant.ofEpochMilli(holder.through())));
        return summary + "\nThe rest are due by " + Instant.ofEpochMilli(result.due) + ". Furthest behind:\n" + table;
    }
}
