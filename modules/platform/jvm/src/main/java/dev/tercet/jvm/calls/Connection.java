package dev.tercet.jvm.calls;

import dev.tercet.model.ErrorCode;
import dev.tercet.platform.Wire;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a peer, replaced as soon as it is refused or falls silent. TCP's own resends back off for minutes,
 * but a new connection gets through about a second after the fault has ended. Only the peer's thread touches it.
 */
final class Connection {
    private static final long REDIAL_MILLIS = 200;

    private final Peer peer;
    private final long patienceMillis;
    private final Runnable whenSilent;
    private @Nullable Calling present;
    private long dialledMillis;

    Connection(Peer peer, long patienceMillis, Runnable whenSilent) {
        this.peer = peer;
        this.patienceMillis = patienceMillis;
        this.whenSilent = whenSilent;
    }

    void start(Call<?> call, Wire.Parts request) {
        Calling endpoint = dialIfDue();
        String refusal = endpoint.whyClosed();
        if (refusal == null) {
            endpoint.start(call, request);
        } else {
            call.cancel(peer.failure(ErrorCode.NOT_READY, refusal));
        }
    }

    Calling dialIfDue() {
        if (present == null || isDue(present)) {
            present = new Calling(peer, patienceMillis, whenSilent);
            dialledMillis = Endpoint.nowMillis();
            peer.dial(present);
        }
        return present;
    }

    /** Fails whatever is in flight. The next call dials again. */
    void drop(String why) {
        if (present != null) {
            present.close(why);
        }
    }

    private boolean isDue(Calling last) {
        return last.whyClosed() != null && (last.isGreeted() || Endpoint.nowMillis() - dialledMillis > REDIAL_MILLIS);
    }
}
