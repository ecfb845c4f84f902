package dev.tercet.alerts;

import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.AlertTuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the {@link Manifest} small however many pages there are. The names of a large store's pages go onto <i>shelves</i>,
 * which are immutable files like the pages themselves, and the manifest lists those.
 */
final class Shelves {
    /** Older releases would take the pages on shelves for replaced, and delete them. */
    private static final int CLUSTER_FORMAT = 10;

    /** The number of a shelf's file, in the place of a page's. */
    private static final long FIRST_NUMBER = 1L << 61;

    record Shelf(List<PageName> pages) {}

    private final AlertTuning tuning;
    private final PageFiles files;
    private final IntSupplier clusterFormat;
    private final Map<PageName, Shelf> known = new HashMap<>();

    Shelves(Platform platform, PageFiles files, IntSupplier clusterFormat) {
        this.tuning = platform.tuning().alerts();
        this.files = files;
        this.clusterFormat = clusterFormat;
    }

    /** In ascending order. */
    List<PageName> pagesOf(Manifest manifest) {
        known.keySet().retainAll(Set.copyOf(manifest.shelves()));
        List<PageName> pages = new ArrayList<>(manifest.pages());
        manifest.shelves().forEach(shelf -> pages.addAll(pagesOn(shelf)));
        pages.sort(Comparator.comparingLong(PageName::page));
        return pages;
    }

    List<PageName> pagesOn(PageName name) {
        Shelf shelf = known.get(name);
        if (shelf == null) {
            shelf = files.decode(name, Shelf.class);
            known.put(name, shelf);
        }
        return shelf.pages;
    }

    /** All that must be kept. */
    List<PageName> filesOf(Manifest manifest) {
        return Stream.concat(manifest.shelves().stream(), pagesOf(manifest).stream())
                .toList();
    }

    /** Takes a version that lists all its pages by itself. The lists and the newest pages change most, and stay so. */
    Draft.Next shelve(Draft.Next next, Manifest before, int version) {
        List<PageName> pages = next.manifest().pages();
        if (pages.size() <= tuning.pagesInMemory || clusterFormat.getAsInt() < CLUSTER_FORMAT) {
            return next;
        }
        long newest = shelfOf(pages.getLast());
        Map<Boolean, List<PageName>> byLooseness = pages.stream()
                .collect(Collectors.partitioningBy(name -> name.page() == PageName.LISTS || shelfOf(name) == newest));
        Map<Long, PageName> earlier = before.shelves().stream().collect(Collectors.toMap(PageName::page, name -> name));
        List<PageFiles.Copy> copies = new ArrayList<>(next.copies());
        List<PageName> shelves = new ArrayList<>();
        byLooseness.getOrDefault(false, List.of()).stream()
                .collect(Collectors.groupingBy(this::shelfOf, TreeMap::new, Collectors.toList()))
                .forEach((number, names) -> {
                    PageName old = earlier.get(number);
                    if (old != null && pagesOn(old).equals(names)) {
                        shelves.add(old);
                    } else {
                        copies.add(Draft.encode(number, version, new Shelf(names)));
                        shelves.add(copies.getLast().name());
                    }
                });
        return new Draft.Next(next.manifest().listing(byLooseness.getOrDefault(true, List.of()), shelves), copies);
    }

    private long shelfOf(PageName name) {
        return FIRST_NUMBER + name.page() / tuning.pagesPerShelf;
    }
}
