package dev.tercet.kernel;

import java.util.Arrays;
/** What an epoch adds to the counts. The first {@code size} cells of the arrays are rows, one for each subscriber. */
public record Credits(long triangles, long edges, int size, long[] subscribers, long[] closed, int[] contacts) {
    public dev.tercet.model.Credits asInProduct() {
        return dev.tercet.model.Credits.of(triangles, edges, Arrays.copyOf(subscribers, size), closed, contacts);
    }
}
