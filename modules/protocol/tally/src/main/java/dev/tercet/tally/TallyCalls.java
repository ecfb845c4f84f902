package dev.tercet.tally;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.model.DayWindow;
import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a tally can be asked. It answers at any epoch that it has applied. The caller must show none that is after T.
 */
public final class TallyCalls {
    /**
     * @param ascending the reply has one item for each, up to the last that has been applied
     * @param required the call fails with NOT_READY unless at least this many of the epochs have been applied
     */
    public record Epochs(List<Long> ascending, int required) {
        public static Epochs all(List<Long> ascending) {
            return new Epochs(ascending, ascending.size());
        }

        public long lastRequired() {
            return ascending.get(required - 1);
        }
    }

    public record AskGlobal(Part part, Epochs epochs) {}

    public record Global(List<Counts> byEpoch) {}

    /** @param gross the triangles at two epochs then differ by those that were closed, whatever has departed. Format 9 ignores it. */
    public record AskSubscribers(
            Part part,
            Epochs epochs,
            List<Long> numbers,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean gross) {
        public AskSubscribers(Part part, Epochs epochs, List<Long> numbers) {
            this(part, epochs, numbers, false);
        }
    }

    public record Subscribers(List<List<Counts>> byEpoch) {}

    /**
     * @param length of the window, in epochs
     * @param byDensity rank by {@link Score#DENSITY}, and only at the first of the epochs
     */
    public record AskSurges(Part part, Epochs epochs, long length, int limit, boolean byDensity) {}

    public record Surges(List<List<Rank>> byEpoch) {}

    /**
     * For one ranking of closings, from format 11 on.
     *
     * @param since the stamp after which its window begins
     * @param isOfDays it is then one of a {@link DayWindow}, and those who have no contact at the epoch are left out
     * @param prefix the digits with which the numbers begin, or 0
     */
    public record AskRanks(Part part, long epoch, long since, boolean isOfDays, long prefix, int limit) {
        public AskRanks of(Part other, int depth) {
            return new AskRanks(other, epoch, since, isOfDays, prefix, depth);
        }
    }

    /** For the subscribers from an id of a shard on. All replicas give a subscriber the same id. */
    public record AskScan(Part part, long epoch, long shard, long id, int limit) {}

    /** The same for those who have changed after an earlier epoch. One who has no contact left is listed with zeros. */
    public record AskChanges(AskScan scan, long since) {}

    /**
     * @param rows number, triangles and contacts, for those who had a contact at the epoch
     * @param next the shard and id to go on from; null at the end
     */
    public record Scanned(long[] rows, long @Nullable [] next) {}

    public static final Rpc<AskScan, Scanned> SCAN = new Rpc<>("tally.scan", AskScan.class, Scanned.class);

    /** Its position and rows are as {@link DayScan} says. */
    public static final Rpc<AskScan, Scanned> DAYS = new Rpc<>("tally.days", AskScan.class, Scanned.class);

    public static final Rpc<AskRanks, Surges> RANKS = new Rpc<>("tally.ranks", AskRanks.class, Surges.class);
    public static final Rpc<AskChanges, Scanned> CHANGES = new Rpc<>("tally.changes", AskChanges.class, Scanned.class);
    public static final Rpc<AskGlobal, Global> GLOBAL = new Rpc<>("tally.global", AskGlobal.class, Global.class);
    public static final Rpc<AskSubscribers, Subscribers> SUBSCRIBERS =
            new Rpc<>("tally.subscribers", AskSubscribers.class, Subscribers.class);
    public static final Rpc<AskSurges, Surges> SURGES = new Rpc<>("tally.surges", AskSurges.class, Surges.class);

    private TallyCalls() {}
}
