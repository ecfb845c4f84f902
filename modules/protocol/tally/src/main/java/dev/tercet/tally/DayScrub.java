package dev.tercet.tally;

import dev.tercet.model.DayWindow;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Counters;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a replica's {@link Days}. If a file is damaged, or they are not in step, it completes its own list or another
 * replica's with files from any replica. That is also how a copied tally gets its days.
 *
 * <p>If every replica answers, and together they cannot complete any list, a day is lost for good. The cluster's days then
 * begin after it, so that answers stay exact and say how far they reach.
 */
final class DayScrub {
    private static final Logger LOG = LoggerFactory.getLogger(DayScrub.class);

    private final Scheduler scheduler;
    private final Counters counters;
    private final Identity identity;
    private final Days days;
    private final OtherTallies others;

    DayScrub(Platform platform, Identity identity, Days days, OtherTallies others) {
        this.scheduler = platform.scheduler();
        this.counters = platform.counters();
        this.identity = identity;
        this.days = days;
        this.others = others;
    }

    /** For a replica whose log fits only a list that reaches this epoch. */
    ReplicaCopy.DayOffer offer(long through) {
        return days.isInStep() && !days.hasDamage()
                ? new ReplicaCopy.DayOffer(days.lend(through), days.neededThrough(), true)
                : offer();
    }

    private ReplicaCopy.DayOffer offer() {
        return new ReplicaCopy.DayOffer(
                days.present().orElse(null), days.neededThrough(), days.isInStep() && !days.hasDamage());
    }

    /** Fails with NOT_READY unless they are whole afterwards. */
    void run(LongConsumer throttle, Consumer<String> onDamage) {
        if (!days.areKept()) {
            return;
        }
        if (days.mendList()) {
            onDamage.accept("the list of its days was damaged");
        }
        Pass pass = new Pass(throttle);
        if (days.isInStep()) {
            days.noteDamage(
                    !days.reading(Long.MAX_VALUE, list -> list.files().stream().allMatch(pass::isIntact)));
            if (!days.hasDamage()) {
                return;
            }
            onDamage.accept("the file of a day is damaged");
        }
        if (!days.adopt(pass::completeAny)) {
            throw new TercetException(ErrorCode.NOT_READY, "no replica in reach has all its days");
        }
        days.noteDamage(false);
        counters.increment(Counter.TALLY_DAY_FETCHES);
    }

    private final class Pass {
        private final LongConsumer throttle;
        private final Set<DayFile> intact = new HashSet<>();
        private final List<String> nodes = new ArrayList<>();
        private boolean haveAllAnswered = true;

        Pass(LongConsumer throttle) {
            this.throttle = throttle;
        }

        boolean isIntact(DayFile file) {
            if (!intact.contains(file) && days.intact(file).isPresent()) {
                intact.add(file);
                throttle.accept(file.bytes());
            }
            return intact.contains(file);
        }

        Optional<DayList> completeAny() {
            // A fold may have deleted some since they were read.
            intact.clear();
            List<ReplicaCopy.DayOffer> offers = new ArrayList<>(List.of(offer()));
            for (String node : others.allOthers()) {
                Optional<ReplicaCopy.DayOffer> offer = others.dayOffer(node, days.neededThrough());
                offer.ifPresent(offers::add);
                offer.ifPresent(_ -> nodes.add(node));
                haveAllAnswered &= offer.isPresent();
            }
            List<DayList> lists = offers.stream()
                    .flatMap(offer -> days.fitted(Optional.ofNullable(offer.list())).stream())
                    .distinct()
                    .sorted(Comparator.comparingLong(DayList::through).reversed())
                    .toList();
            long needed = days.neededThrough();
            long lostDay = DayList.dayOf(needed, identity.settings());
            boolean hasFitted = false;
            for (DayList list :
                    lists.stream().filter(list -> list.through() >= needed).toList()) {
                List<DayFile> lost = list.files().stream()
                        .filter(file -> !isIntact(file) && !fetch(file))
                        .toList();
                if (lost.isEmpty()) {
                    return Optional.of(list);
                }
                long last = lost.stream().mapToLong(DayFile::day).max().orElseThrow();
                lostDay = hasFitted ? Math.min(lostDay, last) : last;
                hasFitted = true;
            }
            boolean mayAnotherRecover = offers.stream()
                    .anyMatch(offer -> offer.isWhole()
                            || lists.stream()
                                    .anyMatch(list ->
                                            list.through() < needed && list.through() >= offer.neededThrough()));
            if (haveAllAnswered && !mayAnotherRecover) {
                LOG.error(
                        "Every replica of {} has lost some of its days, so the cluster's begin later now",
                        identity.folder());
                counters.increment(Counter.TALLY_DAYS_LOST);
                others.beginDaysAt((lostDay + 1) * DayWindow.DAY_MILLIS);
            }
            return Optional.empty();
        }

        private boolean fetch(DayFile file) {
            for (String node : nodes) {
                Optional<byte[]> rows = others.dayFile(node, file);
                haveAllAnswered &= rows.isPresent();
                if (rows.filter(file::has).isPresent()) {
                    scheduler.offload(() -> days.save(file, rows.get()));
                    return intact.add(file);
                }
            }
            return false;
        }
    }
}
