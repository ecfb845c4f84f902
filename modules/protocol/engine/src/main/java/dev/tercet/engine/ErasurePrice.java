package dev.tercet.engine;

import dev.tercet.api.Answers.Subscriber;
import dev.tercet.closing.PartCosts;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.Numbers;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.tuning.ForgettingTuning;
import dev.tercet.query.Answerer;
import dev.tercet.query.Contacts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Estimates how long a duty's leaders take to remove some subscribers' edges. An edge costs what this cluster has
 * measured for its entries, and the intersection of its two rows. For a hub the second is far more, and follows from how
 * many contacts its contacts have, so those are sampled.
 */
record ErasurePrice(Platform platform, ClusterState state, Answerer answerer, PartCosts costs) {
    private static final int PLACES = 16;
    private static final int CONTACTS_AT_A_PLACE = 16;

    /** @param rank about how many of the subscriber's contacts come before those that are read */
    private record Place(Subscriber subscriber, long rank) {}

    static long contactsOf(List<Subscriber> subscribers) {
        return subscribers.stream().mapToLong(Subscriber::contacts).sum();
    }

    /** @param epoch of the subscribers' counts */
    double millis(List<Subscriber> subscribers, long epoch) {
        ForgettingTuning tuning = platform.tuning().forgetting();
        long contacts = contactsOf(subscribers);
        double plainMillis = (double) tuning.erasureShareMillis / tuning.erasedPerStep;
        if (contacts <= tuning.unsampledContacts) {
            return contacts * plainMillis;
        }
        long longest =
                subscribers.stream().mapToLong(Subscriber::contacts).max().orElseThrow();
        double assumedNanos = intersectionNanos(longest, tuning.assumedContacts);
        int parts = state.record().layout().parts();
        CompletableFuture<Double> measured = platform.scope().async(() -> costs.millisPerEntryInBulk(contacts / parts));
        double nanos =
                awaitOr(platform.scope().async(() -> sampledNanos(subscribers, epoch, assumedNanos)), assumedNanos);
        long triangles = subscribers.stream().mapToLong(Subscriber::triangles).sum();
        double entriesMillis = 2 * awaitOr(measured, 0) / parts;
        return contacts * Math.max(plainMillis, entriesMillis)
                + (contacts * nanos + (double) triangles * tuning.triangleNanos) / 1e6 / machines();
    }

    /** An erasure goes on while the graphs are silent. */
    private double awaitOr(CompletableFuture<Double> figure, double assumed) {
        try {
            return platform.scheduler().await(figure, platform.tuning().deadlines().lateMillis);
        } catch (TercetException unknown) {
            return assumed;
        }
    }

    /** The mean for one edge. */
    private double sampledNanos(List<Subscriber> subscribers, long epoch, double assumedNanos) {
        List<Place> places = places(subscribers);
        List<List<Long>> found = new FanOut(platform).each(places, place -> contactsAt(place, epoch));
        List<Long> sample = found.stream().flatMap(List::stream).distinct().toList();
        Map<Long, Long> lengths = answerer.subscribersAt(sample, epoch).stream()
                .collect(Collectors.toMap(Subscriber::subscriber, Subscriber::contacts));
        return IntStream.range(0, places.size())
                .mapToDouble(i -> found.get(i).stream()
                        .mapToDouble(contact -> intersectionNanos(
                                places.get(i).subscriber.contacts(), lengths.getOrDefault(contact, 0L)))
                        .average()
                        .orElse(assumedNanos))
                .average()
                .orElse(assumedNanos);
    }

    /** They are spread evenly over all the subscribers' contacts. */
    private static List<Place> places(List<Subscriber> subscribers) {
        long all = contactsOf(subscribers);
        List<Place> places = new ArrayList<>();
        long passed = 0;
        for (Subscriber subscriber : subscribers) {
            for (long rank; (rank = places.size() * all / PLACES - passed) < subscriber.contacts(); ) {
                places.add(new Place(subscriber, rank));
            }
            passed += subscriber.contacts();
        }
        return places;
    }

    /** A row can be read only from a number on, so that is guessed from how far apart its first contacts are. */
    private List<Long> contactsAt(Place place, long epoch) {
        List<Long> first = contactsAfter(place.subscriber, 0, epoch);
        if (first.size() < CONTACTS_AT_A_PLACE) {
            return first;
        }
        double guess = first.getFirst() + (double) place.rank * (first.getLast() - first.getFirst()) / first.size();
        List<Long> there = contactsAfter(place.subscriber, Math.min((long) guess, Numbers.MAX), epoch);
        return there.isEmpty() ? first : there;
    }

    private List<Long> contactsAfter(Subscriber subscriber, long after, long epoch) {
        return Arrays.stream(answerer.contacts()
                        .of(new long[] {subscriber.subscriber()}, epoch, epoch, after, CONTACTS_AT_A_PLACE)
                        .getFirst())
                .map(Contacts.Contact::number)
                .toList();
    }

    /** The other numbers of the shorter row are searched for in the longer one, unless reading both is quicker. */
    private double intersectionNanos(long length, long otherLength) {
        ForgettingTuning tuning = platform.tuning().forgetting();
        long searches = Math.max(0, Math.min(length, otherLength) - 1);
        return (double) Math.min(searches * tuning.searchNanos, (length + otherLength) * tuning.readNanos);
    }

    /** How many machines share a duty's work, at the site that has the fewest. */
    private int machines() {
        ClusterRecord record = state.record();
        return IntStream.range(0, record.sites())
                .filter(site -> !record.isRetired(site))
                .map(site -> record.topology().nodeNames(site).size())
                .reduce(record.layout().parts(), Math::min);
    }
}
