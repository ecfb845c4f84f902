package dev.tercet.planner;

import dev.tercet.model.Assignment;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tells whether the disks could take other classes than they have now.
 *
 * @param classBytes by class: the size of one copy of its edges
 * @param freeBytes by node. One that is not listed is taken to have room.
 */
public record Room(Layout layout, Assignment present, List<Long> classBytes, Map<String, Long> freeBytes) {
    /** @param held by duty */
    public boolean fits(List<Long> held) {
        Map<String, Long> growth = new HashMap<>();
        for (Part part : layout.allParts()) {
            long bytes = Math.ceilDiv(bytesOf(held.get(part.duty())) - bytesOf(stored(part.duty())), layout.parts());
            layout.replicas(part).forEach(node -> growth.merge(node, bytes, Long::sum));
        }
        return growth.entrySet().stream()
                .allMatch(
                        node -> node.getValue() <= Math.max(0, freeBytes.getOrDefault(node.getKey(), Long.MAX_VALUE)));
    }

    /** To be safe, a class that is being copied counts as not begun. */
    private long stored(int duty) {
        Transfer transfer = present.transfer();
        return (present.held().get(duty) | present.stale().get(duty))
                & ~(transfer == null ? 0 : transfer.gains().get(duty));
    }

    private long bytesOf(long classes) {
        return IntStream.range(0, classBytes.size())
                .filter(edgeClass -> (classes >>> edgeClass & 1) != 0)
                .mapToLong(classBytes::get)
                .sum();
    }
}
