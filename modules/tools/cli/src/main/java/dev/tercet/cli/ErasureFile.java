package dev.tercet.cli;

import dev.tercet.api.Privacy;
import dev.tercet.client.TercetClient;
import java.util.ArrayList;
import java.util.List;

/** A cluster's whole list of erasures, as {@code tercet erasures --out} writes it. */
record ErasureFile(String salt, boolean complete, List<Privacy.Order> erasures) {
    static ErasureFile fetch(TercetClient client, long since) {
        Privacy.OrderPage page = client.erasures(since, null);
        List<Privacy.Order> orders = new ArrayList<>(page.erasures());
        while (page.next() != null) {
            page = client.erasures(since, page.next());
            orders.addAll(page.erasures());
        }
        return new ErasureFile(page.salt(), page.complete(), orders);
    }
}
