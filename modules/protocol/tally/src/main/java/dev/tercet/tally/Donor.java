package dev.tercet.tally;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Disk;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scheduler;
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
    private final Identity identity;
    private final Leftovers leftovers;
    private final Supplier<Optional<Session>> session;

    Donor(Platform platform, Identity identity, Leftovers leftovers, Supplier<Optional<Session>> session) {
        this.scheduler = platform.scheduler();
        this.disk = platform.disk();
        this.longestPauseMillis = platform.tuning().tally().callTimeoutMillis / 3;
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
        Consumer<byte[]> pieces = bytes -> {
            out.accept(new ReplicaCopy.Piece(bytes, 0));
            if (ask.bytesPerMilli() > 0) {
                scheduler.sleep(Math.min(bytes.length / ask.bytesPerMilli(), longestPauseMillis));
            }
        };
        long ended = ask.section().ended();
        if (ask.isLive()) {
            ended = session.get()
                    .orElseThrow(() -> new TercetException(ErrorCode.NOT_READY, identity.folder() + " is loading"))
                    .sendSection(ask.section().shard(), pieces);
        } else {
            leftovers.send(ask.section(), pieces);
        }
        // Only now, so that the receiver keeps nothing from a replica that turned out to be damaged or to disagree.
        out.accept(new ReplicaCopy.Piece(new byte[0], ended));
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
