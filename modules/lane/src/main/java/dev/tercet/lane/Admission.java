package dev.tercet.lane;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.runtime.Platform;
import dev.tercet.runtime.Scheduler;
import dev.tercet.runtime.Signal;

/**
 * Lets batches into one lane, as its {@link Pace} or an {@link Excuse} allows.
 *
 * <p>A pause and an overload begin alike, so a batch that may not come in waits, without a stamp, to see which it is.
 * Once one has waited in vain, the next ones are refused at once.
 */
final class Admission {
    private static final long REFUSING_MILLIS = 3_000;

    private final Scheduler scheduler;
    private final Outlook outlook;
    private final LaneId id;
    private final Door door;
    private final Pace pace;
    private final Excuse excuse;
    private final Signal observed;
    private long refusingUntilMillis;
    private boolean shut;

    /** @param configuredPerS the lane's share of its site's rate, or 0 if that is not known */
    Admission(Platform platform, Outlook outlook, LaneId id, Door door, long configuredPerS) {
        this.scheduler = platform.scheduler();
        this.outlook = outlook;
        this.id = id;
        this.door = door;
        pace = new Pace(platform.threads(), scheduler.monotonicMillis());
        excuse = new Excuse(new Ration(configuredPerS, scheduler.monotonicMillis()));
        observed = new Signal(scheduler);
        refusingUntilMillis = scheduler.monotonicMillis() + (outlook.isOverloaded() ? REFUSING_MILLIS : 0);
    }

    /** To be called several times a second. */
    void observe() {
        long nowMillis = scheduler.monotonicMillis();
        pace.observe(nowMillis, outlook.watermark(), outlook.rates().shareOfBusiest(id));
        excuse.observe(
                nowMillis,
                outlook.lagMillis(),
                outlook.trouble(),
                outlook.rates().perS(id));
        observed.fire();
    }

    /**
     * Returns when the batch may be stamped, or the lane is shut. Those who queue at the door are not yet work in hand,
     * so the pace is looked at again behind it.
     */
    void awaitTurn(int bytes, Deadline deadline) {
        if (refusesAtOnce()) {
            throw refusal(outlook);
        }
        do {
            if (!observed.await(this::allowsMore, deadline.remainingMillis())) {
                noteRefusal();
                throw refusal(outlook);
            }
            door.pass(bytes, deadline);
        } while (!allowsMore());
    }

    /** A yes counts as a refusal. */
    boolean refusesAtOnce() {
        boolean refuses = scheduler.monotonicMillis() < refusingUntilMillis && !allowsMore();
        if (refuses) {
            noteRefusal();
        }
        return refuses;
    }

    static TercetException refusal(Outlook outlook) {
        return new TercetException(ErrorCode.FALLING_BEHIND, "counting is " + outlook.lagMillis() + " ms behind");
    }

    void admitted(long stamp, int records) {
        pace.admitted(stamp, records);
        excuse.admitted(records);
    }

    void shut() {
        shut = true;
        door.shut();
        observed.fire();
    }

    private boolean allowsMore() {
        return shut || pace.allowsMore() || excuse.allowsMore();
    }

    private void noteRefusal() {
        refusingUntilMillis = scheduler.monotonicMillis() + REFUSING_MILLIS;
        outlook.noteOverload();
    }
}
