package dev.tercet.platform;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.tuning.DiskTuning;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads everything that a node stores back in the background, so that damage is found while other copies still exist.
 *
 * <p>It knows no file format. Whatever stores data registers a {@link Check}; the scrubber decides when that runs and
 * how fast it reads, and remembers the outcome for the status page.
 */
public final class Scrubber {
    public interface Check {
        /**
         * Reads all of the data and verifies its checksums. Returns normally only if it is intact, or has been repaired.
         *
         * @param throttle must be told the number of bytes after each read, outside any offload, and may wait
         * @throws TercetException CORRUPT if damage remains, or any other code if the data could not be read. The check
         *     then runs again soon.
         */
        void run(LongConsumer throttle);
    }

    /**
     * What is known about one registered item.
     *
     * @param ageSeconds since its last successful check began, or {@link #NEVER}
     * @param timesDamaged how often damage to it was found since the node started
     * @param problem why it does not count as a verified copy, or null if it does
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Result(
            String name,
            long ageSeconds,
            int timesDamaged,
            @Nullable String problem) {
        public static final long NEVER = -1;
    }

    private final Scheduler scheduler;
    private final DiskTuning tuning;
    private final Map<String, Item> items = new TreeMap<>();
    private final Map<String, Integer> timesDamaged = new TreeMap<>();
    private long unpaidMicros;
    private long paidUntilMillis = Long.MIN_VALUE;

    public Scrubber(Platform platform) {
        this.scheduler = platform.scheduler();
        this.tuning = platform.tuning().disk();
    }

    /**
     * Runs the check at once, and then regularly for as long as the scope lasts. Does not wait.
     *
     * @param name short and unique on this node, such as the data's folder
     */
    public Item register(Scope scope, String name, Check check) {
        Item item = new Item(scope, name, check);
        items.put(name, item);
        scope.spawn("scrub " + name, item::keepChecking);
        return item;
    }

    /** In the order of their names. Does not wait. */
    public List<Result> results() {
        items.values().removeIf(item -> item.scope.isClosed());
        return items.values().stream().map(Item::result).toList();
    }

    /** All checks draw on one budget, so their number does not change the load on the disk. */
    private void throttle(long bytes, long bytesPerMilli) {
        unpaidMicros += 1_000 * bytes / bytesPerMilli;
        long now = scheduler.monotonicMillis();
        paidUntilMillis = Math.max(paidUntilMillis, now) + unpaidMicros / 1_000;
        unpaidMicros %= 1_000;
        if (paidUntilMillis > now) {
            scheduler.sleep(paidUntilMillis - now);
        }
    }

    /** One registered piece of stored data. */
    public final class Item {
        private final Scope scope;
        private final String name;
        private final Check check;
        private final Signal reported = new Signal(scheduler);
        private boolean wasChecked;
        private long checkedMillis;
        private @Nullable String problem = "not checked since it was opened";
        private boolean isDamaged;
        private boolean mustCheckAgain;
        private long bytesRead;

        private Item(Scope scope, String name, Check check) {
            this.scope = scope;
            this.name = name;
            this.check = check;
        }

        /**
         * Reports damage, whoever found it. The item is unverified until a check that begins after this call has
         * succeeded, and one begins at once. Does not wait.
         */
        public void damaged(String what) {
            noteDamage(what);
            checkAgain(what);
        }

        /** Like {@link #damaged}, for data that is only incomplete. */
        public void checkAgain(String why) {
            problem = why;
            mustCheckAgain = true;
            reported.fire();
        }

        /** For a check that has got past whatever stopped the last one, so that a long read does not show that problem. */
        public void reading() {
            if (problem != null && !isDamaged) {
                problem = "it is being read back";
            }
        }

        private void noteDamage(String what) {
            if (!isDamaged) {
                timesDamaged.merge(name, 1, Integer::sum);
            }
            isDamaged = true;
            problem = what;
        }

        private void keepChecking() {
            while (true) {
                boolean succeeded = checkOnce();
                if (succeeded) {
                    long routineMillis = bytesRead / tuning.routineScrubBytesPerMilli;
                    reported.await(
                            () -> mustCheckAgain,
                            Math.clamp(
                                    tuning.scrubRestFactor * routineMillis,
                                    tuning.minScrubRestMillis,
                                    tuning.maxScrubRestMillis));
                } else {
                    scheduler.sleep(tuning.scrubRetryMillis);
                }
            }
        }

        private boolean checkOnce() {
            long beganMillis = scheduler.monotonicMillis();
            mustCheckAgain = false;
            bytesRead = 0;
            try {
                check.run(bytes -> {
                    bytesRead += bytes;
                    throttle(
                            bytes,
                            result().problem == null
                                    ? tuning.routineScrubBytesPerMilli
                                    : tuning.urgentScrubBytesPerMilli);
                });
            } catch (TercetException e) {
                if (e.code() == ErrorCode.CORRUPT) {
                    noteDamage(String.valueOf(e.getMessage()));
                } else if (!isDamaged) {
                    problem = "could not be checked: " + e.getMessage();
                }
                return false;
            }
            if (mustCheckAgain) {
                return false;
            }
            wasChecked = true;
            checkedMillis = beganMillis;
            isDamaged = false;
            problem = null;
            return true;
        }

        private Result result() {
            long ageMillis = scheduler.monotonicMillis() - checkedMillis;
            return new Result(
                    name,
                    wasChecked ? ageMillis / 1_000 : Result.NEVER,
                    timesDamaged.getOrDefault(name, 0),
                    problem == null && ageMillis > tuning.scrubOverdueMillis ? "its check is overdue" : problem);
        }
    }
}
