package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves {@link ReplicaCopy}'s calls: from the running tally if that has the piece, and otherwise from its leftovers. */
final class Donor {
    private final Scheduler scheduler;
    private final Disk disk;
    private final long longestPauseMillis;
    private final int copyBytes;
    private final Identity identity;
    private final Leftovers leftovers;
    private final Supplier<Optional<Session>> session;

    Donor(Platform platform, Identity identity, Leftovers leftovers, Supplier<Optional<Session>> session) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.longestPauseMillis = platform.tuning().tally().callTimeoutMillis / 3;
        this.copyBytes = platform.tuning().tally().copyBytes;
        this.identity = identity;
        this.leftovers = leftovers;
        this.session = session;
    }

    ReplicaCopy.Inventories inventories() {
        return new ReplicaCopy.Inventories(
                Stream.concat(Stream.of(leftovers.inventory()), session.get().map(Session::inventory).stream())
                        .toList());
    }

    void sendEntries(ReplicaCopy.AskEntries ask, Consumer<ReplicaCopy.Tail> out) {
        for (long after = ask.after(), sent = 0; sent < ask.burstBytes(); ) {
            ReplicaCopy.Tail tail = tail(after);
            out.accept(tail);
            if (tail.entries().isEmpty()) {
                return;
            }
            after = tail.through();
            sent += tail.bytes();
        }
    }

    void sendSection(ReplicaCopy.AskSection ask, Consumer<ReplicaCopy.Piece> out) {
        Consumer<byte[]> pieces = paced(ask.bytesPerMilli(), out);
        long ended = ask.section().ended();
        if (ask.isLive()) {
            ended = running().sendSection(ask.section().shard(), pieces);
        } else {
            leftovers.send(ask.section(), pieces);
        }
        // Only now, so that the receiver keeps nothing from a replica that turned out to be damaged or to disagree.
        out.accept(new ReplicaCopy.Piece(new byte[0], ended));
    }

    void sendBlocks(ReplicaCopy.AskBlocks ask, Consumer<ReplicaCopy.Piece> out) {
        Consumer<byte[]> pieces = paced(ask.bytesPerMilli(), out);
        Entry wanted = Entry.decode(ask.header());
        if (!session.get().map(running -> running.sendBlocks(wanted, pieces)).orElse(false)) {
            leftovers.sendBlocks(wanted, pieces);
        }
        out.accept(new ReplicaCopy.Piece(new byte[0], 0));
    }

    void sendDayFile(ReplicaCopy.AskDayFile ask, Consumer<ReplicaCopy.Piece> out) {
        Consumer<byte[]> pieces = paced(ask.bytesPerMilli(), out);
        byte[] rows = running().dayFile(ask.file());
        for (int from = 0; from < rows.length; from += copyBytes) {
            pieces.accept(Arrays.copyOfRange(rows, from, Math.min(rows.length, from + copyBytes)));
        }
        out.accept(new ReplicaCopy.Piece(new byte[0], 0));
    }

    private Session running() {
        return session.get()
                .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, identity.folder() + " is loading"));
    }

    private Consumer<byte[]> paced(long bytesPerMilli, Consumer<ReplicaCopy.Piece> out) {
        return bytes -> {
            out.accept(new ReplicaCopy.Piece(bytes, 0));
            if (bytesPerMilli > 0) {
                scheduler.sleep(Math.min(bytes.length / bytesPerMilli, longestPauseMillis));
            }
        };
    }

    private ReplicaCopy.Tail tail(long after) {
        ReplicaCopy.Tail live =
                session.get().map(running -> running.tail(after)).orElse(new ReplicaCopy.Tail(List.of(), after));
        if (!live.entries().isEmpty()) {
            return live;
        }
        List<byte[]> left = leftovers.entriesAfter(after);
        if (!left.isEmpty()) {
            return ReplicaCopy.Tail.of(left);
        }
        QuietMark mark = scheduler.offload(() -> QuietMark.read(disk, identity));
        return new ReplicaCopy.Tail(List.of(), Math.max(live.through(), mark.completeThrough(after)));
    }
}
