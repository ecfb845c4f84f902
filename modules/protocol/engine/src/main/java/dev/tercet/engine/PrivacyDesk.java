package dev.tercet.engine;

import dev.tercet.api.Privacy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link Privacy} at a node that has joined. */
record PrivacyDesk(Eraser eraser, InheritedErasures inherited, Purges purges, RetentionChanges changes, Leaps leaps)
        implements Privacy {
    @Override
    public Receipt erase(List<Long> numbers) {
        return eraser.erase(numbers);
    }

    @Override
    public OrderPage erasures(long since, @Nullable String cursor) {
        if (cursor != null && cursor.matches(INHERITED + "\\d{1,9}")) {
            return inherited
                    .page(Integer.parseInt(cursor.substring(INHERITED.length())), since)
                    .orElseGet(() -> erasures(since, null));
        }
        return eraser.list().page(since, cursor, eraser.lanes().acceptedLosses());
    }

    @Override
    public long renewReplay() {
        return eraser.replays().renew();
    }

    @Override
    public Purge purge() {
        return purges.purge();
    }

    @Override
    public Retention retention() {
        return changes.present();
    }

    @Override
    public Estimate estimate(long retentionS) {
        return changes.estimate(retentionS);
    }

    @Override
    public Retention setRetention(long retentionS, boolean confirmed, int seenVersion) {
        return changes.set(retentionS, confirmed, seenVersion);
    }

    @Override
    public void acceptLeap() {
        leaps.accept();
    }
}
