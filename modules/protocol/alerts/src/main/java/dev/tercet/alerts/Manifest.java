package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * The registry's document that says which pages are current. It holds no subscriber's number, because the registry's own
 * logs cannot be cleaned on request.
 *
 * @param format of this document and of its pages
 * @param lastPosition of the latest {@link Change}
 * @param erasedThrough erasures up to this stamp have left the {@link Lists}, so an earlier scan may raise nothing
 * @param pages in ascending order
 */
record Manifest(
        int format,
        long lastId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lastPosition,
        long erasedThrough,
        List<PageName> pages) {
    static final String KEY = "alerts";
    static final int FORMAT = 4;
    static final Manifest EMPTY = new Manifest(FORMAT, 0, 0, 0, List.of());
}
