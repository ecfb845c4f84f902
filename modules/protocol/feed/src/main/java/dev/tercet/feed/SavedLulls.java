package dev.tercet.feed;

import dev.tercet.model.Crc;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import dev.tercet.platform.Signal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the lanes' {@link Lulls} on this node's disk, since whatever loses a lane's log may restart every node too.
 * Nothing waits for it. A lull that is missing only makes it harder to accept a loss.
 *
 * <pre>
 * record = site (4 bytes) | lane (4) | after (8) | through (8) | CRC (4)
 * </pre>
 */
public final class SavedLulls {
    private static final String FILE = "lulls";
    private static final int CHECKED_BYTES = 24;
    private static final int RECORD_BYTES = CHECKED_BYTES + Integer.BYTES;

    /** After so many appends, the file begins again with the lulls that are still kept. */
    private static final int MOST_APPENDS = 10_000;

    private record Noted(FeedId lane, Lull lull) {}

    private final Platform platform;
    private final Scheduler scheduler;
    private final Signal noted;
    private final Map<FeedId, Lulls> byLane = new LinkedHashMap<>();
    private final Map<FeedId, Long> savedThrough = new LinkedHashMap<>();
    private boolean hasNews;

    /** It neither reads nor writes the disk. */
    SavedLulls(Platform platform) {
        this.platform = platform;
        this.scheduler = platform.scheduler();
        this.noted = new Signal(scheduler);
    }

    /** Reads what earlier runs have saved, and goes on saving for the life of the node. */
    public static SavedLulls start(Platform platform) {
        SavedLulls lulls = new SavedLulls(platform);
        lulls.recall();
        platform.scope().spawn("save lulls", lulls::keepSaving);
        return lulls;
    }

    Lulls of(FeedId lane) {
        return byLane.computeIfAbsent(
                lane,
                _ -> new Lulls(() -> {
                    hasNews = true;
                    noted.fire();
                }));
    }

    private void recall() {
        Disk disk = platform.disk();
        byte[] bytes;
        try {
            bytes = scheduler.offload(() -> disk.list("").contains(FILE) ? disk.readAll(FILE) : new byte[0]);
        } catch (TercetException unreadable) {
            return;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes);
        for (int at = 0; at + RECORD_BYTES <= bytes.length; at += RECORD_BYTES) {
            if (in.getInt(at + CHECKED_BYTES) == Crc.of(bytes, at, CHECKED_BYTES)) {
                long through = in.getLong(at + 16);
                of(FeedId.lane(in.getInt(at), in.getInt(at + 4))).note(through, through - in.getLong(at + 8));
            }
        }
    }

    private void keepSaving() {
        while (true) {
            try {
                savedThrough.clear();
                byte[] all = takeNews();
                scheduler.offload(() -> platform.disk().replace(FILE, all));
                appendNews();
            } catch (TercetException diskFull) {
                scheduler.sleep(platform.tuning().deadlines().lateMillis);
            }
        }
    }

    /** An append comes at once, since the epoch is about to be counted. Only a loss of power needs the sync. */
    private void appendNews() {
        long syncedMillis = scheduler.monotonicMillis();
        try (Disk.File file = scheduler.offload(() -> platform.disk().open(FILE))) {
            for (int appends = 0; appends < MOST_APPENDS; appends++) {
                byte[] news = takeNews();
                scheduler.offload(() -> file.append(news, 0, news.length));
                if (scheduler.monotonicMillis() - syncedMillis
                        >= platform.tuning().feed().heartbeatMillis) {
                    scheduler.offload(file::sync);
                    syncedMillis = scheduler.monotonicMillis();
                }
            }
        }
    }

    /** Waits until there are some. */
    private byte[] takeNews() {
        noted.await(() -> hasNews);
        hasNews = false;
        List<Noted> news = new ArrayList<>();
        byLane.forEach((lane, lulls) -> {
            for (Lull lull : lulls.after(savedThrough.getOrDefault(lane, Long.MIN_VALUE))) {
                news.add(new Noted(lane, lull));
                savedThrough.put(lane, lull.through());
            }
        });
        return encode(news);
    }

    private static byte[] encode(List<Noted> lulls) {
        ByteBuffer out = ByteBuffer.allocate(lulls.size() * RECORD_BYTES);
        for (Noted one : lulls) {
            int at = out.position();
            out.putInt(one.lane.site()).putInt(one.lane.index());
            out.putLong(one.lull.after()).putLong(one.lull.through());
            out.putInt(Crc.of(out.array(), at, CHECKED_BYTES));
        }
        return out.array();
    }
}
