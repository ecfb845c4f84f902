package dev.tercet.query;

import dev.tercet.api.Answers;
import dev.tercet.api.Answers.Neighbour;
import dev.tercet.api.Answers.Subscriber;
import dev.tercet.cluster.FanOut;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.HeapRoom;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Read;
import dev.tercet.platform.ReadBudget;
import dev.tercet.platform.tuning.QueryTuning;
import dev.tercet.reads.RowRoom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds who is within two steps of some numbers. It reads their contacts, then the contacts of those, and looks up the
 * best of the {@link Ties} until it has enough who are no hubs. It knows the cost of each read before it begins it.
 *
 * <p>Each step is a round trip to the farthest duty. So the contacts of a few numbers are {@link #guess guessed} while T is
 * being confirmed, and then both steps are read side by side.
 */
record NearSearch(Platform platform, ReadBudget budget, Contacts contacts) {
    /** An entry takes this much while it is on its way, and half of it afterwards. */
    private static final int BYTES_PER_ENTRY = 32;

    /** Voicemail and other hubs lead most rankings, so the first look-up has room for this many of them. */
    private static final int USUAL_HUBS = 100;

    /** The most numbers that are looked up, or whose contacts are read, in one call. */
    private static final int NUMBERS_AT_ONCE = 4_000;

    /** More numbers seldom have few enough contacts for one lot. */
    private static final int MOST_GUESSED = 3;

    /** A guess may lack this many contacts, which came after it was made. They take one more round. */
    private static final int MOST_MISSED = 16;

    /**
     * @param given distinct, with their counts
     * @param guessed numbers that may be all of their contacts, ascending
     * @param lookUp gives the counts of other numbers at the epoch, in the order asked
     */
    record Question(
            List<Subscriber> given,
            int limit,
            int maxContacts,
            long epoch,
            Supplier<long[]> guessed,
            Function<List<Long>, List<Subscriber>> lookUp) {}

    /** Numbers whose contacts are read together, and how many those are at most: in all, and of any one. */
    private record Lot(List<Long> numbers, long entries, int longest) {}

    /** Begins to read the numbers' contacts at an earlier epoch. The guess is empty if they are too many, or the read fails. */
    Supplier<long[]> guess(List<Long> numbers, int maxContacts, long epoch) {
        QueryTuning tuning = platform.tuning().query();
        int most = (int) mostUnseen(maxContacts);
        if (numbers.size() > MOST_GUESSED || most == 0) {
            return () -> new long[0];
        }
        long[] given = numbers.stream().mapToLong(number -> number).sorted().toArray();
        CompletableFuture<long[]> guessed = platform.scope()
                .async(platform.scheduler().forSameCaller(() -> {
                    try {
                        Read read = budget.begin(tuning.graphTimeoutMillis);
                        long[] between = between(given, contacts.rows(given, epoch, most + 1, read), read);
                        return between.length > most ? new long[0] : between;
                    } catch (TercetException noGuess) {
                        return new long[0];
                    }
                }));
        return () -> platform.scheduler().await(guessed);
    }

    List<Neighbour> run(Question question) {
        QueryTuning tuning = platform.tuning().query();
        requireAtMost(question.given.stream().mapToLong(Subscriber::contacts).sum(), tuning.nearRows, "have");
        Read read = budget.begin(tuning.graphTimeoutMillis);
        long[] given = question.given.stream()
                .mapToLong(Subscriber::subscriber)
                .sorted()
                .toArray();
        return byTheGuess(given, question, read).orElseGet(() -> stepByStep(given, question, read));
    }

    /** Empty unless the guess has nearly every contact. */
    private Optional<List<Neighbour>> byTheGuess(long[] given, Question question, Read read) {
        long[] guessed = question.guessed.get();
        if (guessed.length == 0) {
            return Optional.empty();
        }
        int mostMissed = Math.min(MOST_MISSED, guessed.length);
        long bytes = (guessed.length + mostMissed) * (question.maxContacts + 1L) * BYTES_PER_ENTRY;
        return budget.heap().holding(HeapRoom.Level.ANSWER, bytes, read, () -> {
            List<long[][]> steps = new FanOut(platform)
                    .each(
                            List.<Supplier<long[][]>>of(
                                    () -> contacts.rows(
                                            given,
                                            question.epoch,
                                            platform.tuning().query().nearRows,
                                            read),
                                    () -> contacts.rows(guessed, question.epoch, question.maxContacts + 1, read)),
                            Supplier::get);
            long[] between = between(given, steps.getFirst(), read);
            long[] missed = Arrays.stream(between)
                    .filter(contact -> Arrays.binarySearch(guessed, contact) < 0)
                    .toArray();
            if (missed.length > mostMissed) {
                return Optional.empty();
            }
            List<long[]> shared = Stream.concat(
                            Arrays.stream(between)
                                    .mapToInt(contact -> Arrays.binarySearch(guessed, contact))
                                    .filter(place -> place >= 0)
                                    .mapToObj(place -> steps.getLast()[place]),
                            Stream.of(contacts.rows(missed, question.epoch, question.maxContacts + 1, read)))
                    .filter(row -> row.length <= question.maxContacts)
                    .toList();
            return Optional.of(best(
                    read.offload(() -> new Ties(given, List.of(steps.getFirst()), shared)), question, read));
        });
    }

    private static long[] between(long[] given, long[][] direct, Read read) {
        return read.offload(() -> Stream.of(direct)
                .flatMapToLong(Arrays::stream)
                .filter(contact -> Arrays.binarySearch(given, contact) < 0)
                .sorted()
                .distinct()
                .toArray());
    }

    private long mostEntries() {
        QueryTuning tuning = platform.tuning().query();
        return Math.min(tuning.nearEntries, platform.heapBytes() / tuning.heapBytesPerNearEntry);
    }

    private long entriesAtOnce() {
        return Math.min(platform.tuning().query().nearEntriesAtOnce, new RowRoom(platform, budget).mostEntries());
    }

    /**
     * How many rows may be read without a look at their counts. A low limit allows no more than the usual one, since a duty
     * that counts few of a hub's contacts goes through all of its row, whatever the limit.
     */
    private long mostUnseen(int maxContacts) {
        return entriesAtOnce() / (Math.max(maxContacts, Answers.USUAL_MAX_CONTACTS) + 1L);
    }

    private List<Neighbour> stepByStep(long[] given, Question question, Read read) {
        QueryTuning tuning = platform.tuning().query();
        long[][] direct = contacts.rows(given, question.epoch, tuning.nearRows, read);
        List<Long> between = Arrays.stream(between(given, direct, read)).boxed().toList();
        List<Lot> lots = lotsOf(between, question, read);
        long entries = lots.stream().mapToLong(Lot::entries).sum();
        long most = mostEntries();
        requireAtMost(entries, most, "have contacts with");
        long bytes = (entries + Math.min(entries, entriesAtOnce())) * BYTES_PER_ENTRY / 2;
        return budget.heap().holding(HeapRoom.Level.ANSWER, bytes, read, () -> {
            List<long[]> shared = new ArrayList<>();
            for (Lot lot : lots) {
                long[] numbers =
                        lot.numbers.stream().mapToLong(number -> number).toArray();
                Stream.of(contacts.rows(numbers, question.epoch, lot.longest + 1, read))
                        .filter(row -> row.length <= question.maxContacts)
                        .forEach(shared::add);
            }
            return best(read.offload(() -> new Ties(given, List.of(direct), shared)), question, read);
        });
    }

    /** If they fit into one lot whatever their contacts, that saves the round trip of a look-up. */
    private List<Lot> lotsOf(List<Long> numbers, Question question, Read read) {
        long atOnce = entriesAtOnce();
        long worst = numbers.size() * (question.maxContacts + 1L);
        if (numbers.size() <= mostUnseen(question.maxContacts)) {
            return List.of(new Lot(numbers, worst, numbers.isEmpty() ? 0 : question.maxContacts));
        }
        List<Lot> lots = new ArrayList<>();
        List<Long> lot = new ArrayList<>();
        long entries = 0;
        int longest = 0;
        for (Subscriber counts : lookUp(numbers, question, read)) {
            if (counts.contacts() > question.maxContacts) {
                continue;
            }
            if ((!lot.isEmpty() && entries + counts.contacts() > atOnce) || lot.size() == NUMBERS_AT_ONCE) {
                lots.add(new Lot(lot, entries, longest));
                lot = new ArrayList<>();
                entries = 0;
                longest = 0;
            }
            lot.add(counts.subscriber());
            entries += counts.contacts();
            longest = Math.max(longest, (int) counts.contacts());
        }
        lots.add(new Lot(lot, entries, longest));
        return lots;
    }

    private static List<Neighbour> best(Ties ties, Question question, Read read) {
        List<Neighbour> found = new ArrayList<>();
        for (int wanted = question.limit + USUAL_HUBS; found.size() < question.limit; wanted *= 2) {
            int count = wanted;
            List<Neighbour> next = read.offload(() -> ties.next(count));
            List<Subscriber> counts =
                    lookUp(next.stream().map(Neighbour::subscriber).toList(), question, read);
            IntStream.range(0, next.size())
                    .filter(i -> counts.get(i).contacts() <= question.maxContacts)
                    .forEach(i -> found.add(next.get(i)));
            if (next.size() < wanted) {
                break;
            }
        }
        return found.stream().limit(question.limit).toList();
    }

    private static List<Subscriber> lookUp(List<Long> numbers, Question question, Read read) {
        List<Subscriber> counts = new ArrayList<>();
        for (int from = 0; from < numbers.size(); from += NUMBERS_AT_ONCE) {
            read.requireAwaited(true);
            counts.addAll(
                    question.lookUp.apply(numbers.subList(from, Math.min(numbers.size(), from + NUMBERS_AT_ONCE))));
        }
        return counts;
    }

    private static void requireAtMost(long contacts, long most, String verb) {
        if (contacts > most) {
            throw new TercetException(
                    ErrorCode.TOO_COSTLY,
                    "these numbers " + verb + " " + contacts + " contacts in all, and the most is " + most
                            + "; ask about fewer, leave out the hubs, or lower max_contacts");
        }
    }
}
