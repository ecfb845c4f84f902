package dev.tercet.engine;

import dev.tercet.api.Answers.Subscriber;
import dev.tercet.closing.PartCosts;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.Edges;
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
import java.util.stream.IntStream;

/**
 * Estimates how long a duty's leaders take to remove some subscribers' edges. An edge costs what this cluster has
 * measured for its entries, and the intersection of its two rows. For a hub the second is far more, and follows from how
 * many contacts its contacts have, so those are sampled.
 */
record ErasurePrice(Platform platform, ClusterState state, Answerer answerer, PartCosts costs) {
    private static final int PLACES = 16;
    private static final int CONTACTS_AT_A_PLACE = 16;

    /** Where some contacts of a subscriber are read. */
    private record Place(Subscriber subscriber, long after) {}

    /** @param contacts of all the subscribers, which may have gained some since these counts */
    double millis(List<Subscriber> subscribers, long contacts) {
        ForgettingTuning tuning = platform.tuning().forgetting();
        double plainMillis = (double) tuning.erasureShareMillis / tuning.erasedPerStep;
        if (contacts <= tuning.unsampledContacts) {
            return contacts * plainMillis;
        }
        long longest = subscribers.stream().mapToLong(Subscriber::contacts).max().orElse(0);
        double assumedNanos = intersectionNanos(Math.max(longest, contacts / subscribers.size()), tuning.assumedContacts);
        CompletableFuture<Double> measured = platform.scope().async(costs::usualMillisPerEntry);
        double nanos = awaitOr(platform.scope().async(() -> sampledNanos(subscribers, assumedNanos)), assumedNanos);
        long triangles = subscribers.stream().mapToLong(Subscriber::triangles).sum();
        double entriesMillis = 2 * awaitOr(measured, 0) / state.record().layout().parts();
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
    private double sampledNanos(List<Subscriber> subscribers, double assumedNanos) {
        long epoch = state.progress().watermark();
        List<Place> places = places(subscribers, epoch);
        List<List<Long>> found = new FanOut(platform).each(places, place -> contactsAt(place, epoch));
        Map<Long, Long> lengths =
                answerer.contactCounts(found.stream().flatMap(List::stream).distinct().toList());
        return IntStream.range(0, places.size())
                .mapToDouble(i -> found.get(i).stream()
                        .mapToDouble(contact ->
                                intersectionNanos(places.get(i).subscriber.contacts(), lengths.getOrDefault(contact, 0L)))
                        .average()
                        .orElse(assumedNanos))
                .average()
                .orElse(assumedNanos);
    }

    /** Subscribers are drawn by their contacts. Rows are sorted, so each is read from a random number of the graph on. */
    private List<Place> places(List<Subscriber> subscribers, long epoch) {
        long all = subscribers.stream().mapToLong(Subscriber::contacts).sum();
        Edges random = answerer.contacts().sample(epoch, PLACES * CONTACTS_AT_A_PLACE);
        List<Place> places = new ArrayList<>();
        long passed = 0;
        for (Subscriber subscriber : subscribers) {
            passed += subscriber.contacts();
            while (places.size() * all < passed * PLACES) {
                int edge = places.size() * random.size() / PLACES;
                long after = random.size() == 0 ? 0 : places.size() % 2 == 0 ? random.first(edge) : random.second(edge);
                places.add(new Place(subscriber, after));
            }
        }
        return places;
    }

    private List<Long> contactsAt(Place place, long epoch) {
        long[] number = {place.subscriber.subscriber()};
        Contacts.Contact[] contacts = answerer.contacts()
                .of(number, epoch, epoch, place.after, CONTACTS_AT_A_PLACE)
                .getFirst();
        return contacts.length == 0 && place.after > 0
                ? contactsAt(new Place(place.subscriber, 0), epoch)
                : Arrays.stream(contacts).map(Contacts.Contact::number).toList();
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
