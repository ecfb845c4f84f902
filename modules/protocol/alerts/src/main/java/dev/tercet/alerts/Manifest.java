package dev.tercet.alerts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * The registry's document that says which pages are current. It holds no subscriber's number, because the registry's own
 * logs cannot be cleaned on request.
 *
 * @param format of this document and of its pages
 * @param lastPosition of the latest {@link Change}
 * @param erasedThrough erasures up to this stamp have left the {@link Lists}, so an earlier scan may raise nothing
 * @param pages in ascending order, without those on the shelves
 * @param shelves the files of the {@link Shelves}
 */
record Manifest(
        int format,
        long lastId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lastPosition,
        long erasedThrough,
        List<PageName> pages,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PageName> shelves) {
    static final String KEY = "alerts";
    static final int FORMAT = 4;
    static final Manifest EMPTY = new Manifest(FORMAT, 0, 0, 0, List.of());

    Manifest {
        shelves = Objects.requireNonNullElse(shelves, List.of());
    }

    Manifest(int format, long lastId, long lastPosition, long erasedThrough, List<PageName> pages) {
        this(format, lastId, lastPosition, erasedThrough, pages, List.of());
    }

    Manifest listing(List<PageName> loosePages, List<PageName> otherShelves) {
        return new Manifest(format, lastId, lastPosition, erasedThrough, loosePages, otherShelves);
    }
}
