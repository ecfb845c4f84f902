package dev.tercet.closing;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tercet.feed.Chunk;
import dev.tercet.graph.Agenda;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Errand;
import dev.tercet.graph.Forecast;
import dev.tercet.graph.RowFetch;
import dev.tercet.model.Part;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Counter;
import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scope;
import dev.tercet.platform.tuning.StoreTuning;
import dev.tercet.store.PartStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a leader's next epochs will need, whenever the leader is not using its shards. It knows the next step of the
 * sweep, and most records arrive well before the last lane has sealed their epoch. Half of the rows are at other parts, so
 * it tells their leaders. Nothing waits for it, and no result depends on it (journal/reading-ahead.md).
 */
final class Scout {
    /** @param keys of rows that the part will read in that epoch, eight bytes each */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Hint(Part part, long epoch, byte[] keys) {}

    static final Rpc<Hint, Boolean> HINT = new Rpc<>("graph.hint", Hint.class, Boolean.class);

    /** The first cluster format whose nodes all take hints. */
    private static final int HINTS_FORMAT = 11;

    /** What is left to do for one epoch. Forecasts come first, since others wait for their hints. */
    private static final class Chores {
        final Deque<Errand> errands = new ArrayDeque<>();
        final List<byte[]> shares = new ArrayList<>();

        /** Of all the shares and hints that it has taken. */
        long bytes;

        boolean isEmpty() {
            return errands.isEmpty() && shares.isEmpty();
        }
    }

    private final Surroundings node;
    private final StoreTuning tuning;
    private final Part part;
    private final PartStore store;
    private final Supplier<Team> team;
    private final long reachEpochs;
    private final Scope scope;
    private final TreeMap<Long, Chores> byEpoch = new TreeMap<>();

    /** The leader has begun this epoch, or has passed it. */
    private long begun = Long.MAX_VALUE;

    private long expectedStep;
    private boolean isRunning;

    Scout(Surroundings node, Part part, Scope scope, PartStore store, Supplier<Team> team) {
        this.node = node;
        this.tuning = node.platform().tuning().store();
        this.part = part;
        this.store = store;
        this.team = team;
        this.reachEpochs = Math.max(1, node.state().record().epochs(tuning.scoutedMillis));
        this.scope = scope;
    }

    /** Until the leader next reaches an epoch. */
    void stop() {
        byEpoch.clear();
        begun = Long.MAX_VALUE;
        expectedStep = 0;
    }

    /** The leader has begun this epoch, or has passed it. What is left of that, it reads faster by itself. */
    void reach(long epoch, Agenda agenda, Calendar calendar) {
        begun = epoch;
        byEpoch.headMap(epoch, true).clear();
        long step = agenda.comingSweep(epoch, calendar).orElse(expectedStep);
        if (step != expectedStep) {
            expectedStep = step;
            choresOf(step).errands.addFirst(Forecast.ofSweep(calendar, store.position(), step));
        }
        runIfDue();
    }

    /** Takes one lane's shares as they arrive. */
    void see(Chunk chunk) {
        for (Chunk.Item item : chunk.items()) {
            if (accepts(item.epoch(), item.payload())) {
                choresOf(item.epoch()).shares.add(item.payload());
            }
        }
        runIfDue();
    }

    boolean take(Hint hint) {
        boolean isTaken = accepts(hint.epoch, hint.keys);
        if (isTaken) {
            node.platform().counters().increment(Counter.GRAPH_HINTS);
            long[] keys = new long[hint.keys.length / Long.BYTES];
            ByteBuffer.wrap(hint.keys).asLongBuffer().get(keys);
            choresOf(hint.epoch).errands.addLast(RowFetch.of(keys));
            runIfDue();
        }
        return isTaken;
    }

    /** It keeps no more than a leader that is a little late has before it. */
    private boolean accepts(long epoch, byte[] bytes) {
        boolean isWanted = epoch > begun
                && epoch - begun <= tuning.scoutedLags * reachEpochs
                && store.gainsByReadingEarly()
                && choresOf(epoch).bytes + bytes.length <= tuning.scoutedBytes;
        if (isWanted) {
            choresOf(epoch).bytes += bytes.length;
        }
        return isWanted;
    }

    private Chores choresOf(long epoch) {
        return byEpoch.computeIfAbsent(epoch, _ -> new Chores());
    }

    /** Pages for a later one might be evicted before their turn. */
    private @Nullable Long nextEpoch() {
        for (Map.Entry<Long, Chores> chores : byEpoch.entrySet()) {
            if (chores.getKey() - begun <= reachEpochs && !chores.getValue().isEmpty()) {
                return chores.getKey();
            }
        }
        return null;
    }

    private void runIfDue() {
        if (!isRunning && nextEpoch() != null) {
            isRunning = true;
            scope.spawn("scout of " + part, () -> {
                try {
                    while (nextEpoch() != null) {
                        advance();
                    }
                } catch (TercetException e) {
                    // The store has noted any damage, and the leader learns of it with its next call.
                    byEpoch.clear();
                } finally {
                    isRunning = false;
                }
            });
        }
    }

    private void advance() {
        store.awaitSpareTime();
        Long epoch = nextEpoch();
        if (epoch == null) {
            return;
        }
        Chores chores = choresOf(epoch);
        if (!chores.shares.isEmpty() && !(chores.errands.peekFirst() instanceof Forecast)) {
            chores.errands.addFirst(forecastOf(List.copyOf(chores.shares), epoch));
            chores.shares.clear();
        }
        Errand errand = chores.errands.getFirst();
        if (!store.runErrand(errand)) {
            chores.errands.remove(errand);
            if (errand instanceof Forecast forecast && epoch > begun && store.gainsByReadingEarly()) {
                tellTeam(forecast, epoch);
                chores.errands.addLast(forecast.ownRows());
            }
        }
    }

    private Forecast forecastOf(List<byte[]> shares, long epoch) {
        long stamp = node.state().record().settings().stampOf(epoch);
        int format = node.state().record().format();
        return Forecast.ofRecords(
                store.grouping(), () -> new Shares(shares, store.grouping(), stamp, format).records());
    }

    private void tellTeam(Forecast forecast, long epoch) {
        Team mates = node.state().record().format() >= HINTS_FORMAT ? team.get() : Team.NOBODY;
        for (int index = 0; index < mates.parts(); index++) {
            long[] keys = forecast.rowsOf(index);
            if (keys.length >= tuning.leastHintedRows) {
                ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * keys.length);
                bytes.asLongBuffer().put(keys);
                Hint hint = new Hint(new Part(part.duty(), index), epoch, bytes.array());
                for (String mate : mates.of(index)) {
                    var _ = node.network().call(mate, HINT, hint, tuning.scoutedMillis);
                }
            }
        }
    }
}
