package dev.tercet.engine;

import dev.tercet.api.Privacy;
import dev.tercet.api.Privacy.OrderPage;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.model.Json;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Registry;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * The pages of erasures in the backup from which this cluster was restored, so that a replay does not undo them. They stay
 * apart from the {@link ErasureList}, each with its own salt, since this cluster has nothing of them to carry out or purge.
 */
final class InheritedErasures {
    private final Platform platform;
    private final String key;

    InheritedErasures(Platform platform, ClusterRecord record) {
        this.platform = platform;
        // Nodes that were restored from different backups may try to found the cluster at the same moment.
        key = "inherited-erasures-" + Long.toHexString(Founding.clusterOf(record)) + "-";
    }

    /** Keeps as many of the newest as a list would. Every node that tries to found the cluster writes the same. */
    void publish(int count, IntFunction<OrderPage> pages) {
        int dropped = Math.max(0, count - platform.tuning().forgetting().erasurePages);
        for (int number = 0; number < count - dropped; number++) {
            OrderPage page = pages.apply(dropped + number);
            OrderPage linked = new OrderPage(
                    page.salt(), page.complete() && dropped == 0, page.erasures(), Privacy.inheritedCursor(number + 1));
            platform.scheduler().await(platform.registry().write(key + number, Json.write(linked), Registry.ABSENT));
        }
    }

    /** Empty past the last one. */
    Optional<OrderPage> page(int number, long since) {
        Registry.Document document =
                platform.scheduler().await(platform.registry().read(key + number));
        if (document.version() == Registry.ABSENT) {
            return Optional.empty();
        }
        OrderPage page = Json.read(document.bytes(), OrderPage.class);
        return Optional.of(new OrderPage(
                page.salt(),
                page.complete(),
                page.erasures().stream().filter(order -> order.done() > since).toList(),
                page.next()));
    }
}
