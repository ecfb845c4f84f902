package dev.tercet.bookkeeper;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Ledgers.Entry;
import dev.tercet.platform.Ledgers.Presence;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.apache.bookkeeper.client.api.BKException;
import org.apache.bookkeeper.client.api.BKException.Code;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.util.ByteBufList;
import org.jspecify.annotations.Nullable;

/** Requests to one node's bookie. None of them involves ZooKeeper. Thread-safe. */
final class BookieLink {
    private static final long SILENCE_MILLIS = 2500;
    private static final int FRAMING_BYTES = 48;

    /** @param entry null unless it was found */
    private record Reply(Presence presence, @Nullable StoredEntry entry, boolean failsChecksum) {
        Reply(Presence presence, @Nullable StoredEntry entry) {
            this(presence, entry, false);
        }
    }

    private final BookieClientImpl client;
    /** BookKeeper sends a ledger's password with each append and fence. Ours only names the {@link Addressee}. */
    private final byte[] key;

    private final String node;
    private final BookieId bookie;
    private final LongAdder bytesSent;
    private final Outstanding outstanding = new Outstanding();

    BookieLink(BookieClientImpl client, long cluster, String node, BookieId bookie, LongAdder bytesSent) {
        this.client = client;
        this.key = Addressee.of(cluster, node).key();
        this.node = node;
        this.bookie = bookie;
        this.bytesSent = bytesSent;
    }

    String node() {
        return node;
    }

    /** Opens the connection, which takes several round trips, so that the next request finds it ready. */
    void dial() {
        Optional.ofNullable(client.lookupClient(bookie)).ifPresent(pool -> pool.obtain((_, _) -> {}, 0));
    }

    CompletableFuture<Void> add(long ledger, long entry, byte[] encoded) {
        CompletableFuture<Void> reply = outstanding.add();
        bytesSent.add(FRAMING_BYTES + encoded.length);
        ByteBufList buffers = ByteBufList.get(Unpooled.wrappedBuffer(encoded));
        client.addEntry(
                bookie,
                ledger,
                key,
                entry,
                buffers,
                (code, _, _, _, _) -> {
                    if (code == Code.OK) {
                        reply.complete(null);
                    } else {
                        reply.completeExceptionally(failure(code, ledger));
                    }
                },
                null,
                BookieProtocol.FLAG_NONE,
                false,
                WriteFlag.NONE);
        buffers.release();
        return reply;
    }

    /** In BookKeeper a fence is a flag on a read, and takes effect whatever the read finds. */
    CompletableFuture<Long> fence(long ledger) {
        return fetch(ledger, BookieProtocol.LAST_ADD_CONFIRMED, BookieProtocol.FLAG_DO_FENCING)
                .thenApply(reply -> reply.entry() != null ? reply.entry().confirmed() : -1);
    }

    CompletableFuture<Entry> read(long ledger, long entry) {
        return fetch(ledger, entry, BookieProtocol.FLAG_NONE)
                .thenApply(reply -> reply.entry() == null
                        ? (reply.failsChecksum() ? Entry.damaged() : Entry.notFound(reply.presence()))
                        : new Entry(reply.presence(), reply.entry().payload()));
    }

    CompletableFuture<Long> countIntact(long ledger, long firstEntry) {
        return fetch(ledger, DoubtingBookie.SCRUB_FLAG | firstEntry, BookieProtocol.FLAG_NONE)
                .thenApply(reply -> reply.entry() != null ? reply.entry().confirmed() + 1 - firstEntry : 0);
    }

    private CompletableFuture<Reply> fetch(long ledger, long entry, int flags) {
        CompletableFuture<Reply> reply = outstanding.add();
        bytesSent.add(FRAMING_BYTES);
        client.readEntry(
                bookie,
                ledger,
                entry,
                (code, _, _, buffer, _) -> {
                    switch (code) {
                        case Code.OK -> reply.complete(verify(ledger, entry, ByteBufUtil.getBytes(buffer)));
                        case Code.NoSuchEntryException, Code.NoSuchLedgerExistsException ->
                            reply.complete(new Reply(Presence.ABSENT, null));
                        case Code.DataUnknownException -> reply.complete(new Reply(Presence.UNSURE, null));
                        default -> reply.completeExceptionally(failure(code, ledger));
                    }
                },
                null,
                flags,
                key);
        return reply;
    }

    private static Reply verify(long ledger, long entry, byte[] bytes) {
        return StoredEntry.decode(bytes)
                .filter(stored -> stored.ledger() == ledger)
                .filter(stored -> stored.entry() == entry || entry == BookieProtocol.LAST_ADD_CONFIRMED)
                .map(stored -> new Reply(Presence.FOUND, stored))
                .orElse(new Reply(Presence.UNSURE, null, true));
    }

    private TercetException failure(int code, long ledger) {
        return new TercetException(
                code == Code.LedgerFencedException ? ErrorCode.FENCED : ErrorCode.NO_REPLY,
                "ledger " + ledger + " on " + node + ": " + BKException.getMessage(code));
    }

    /**
     * A backlog is no failure while replies keep coming. A silent connection is dropped, so the next one starts afresh.
     */
    void dropIfSilent() {
        if (outstanding.silentMillis() > SILENCE_MILLIS) {
            Optional.ofNullable(client.lookupClient(bookie)).ifPresent(pool -> pool.disconnect(false));
            failAll();
        }
    }

    void failAll() {
        outstanding.failAll(new TercetException(ErrorCode.NO_REPLY, "the bookie of " + node + " does not answer"));
    }
}
