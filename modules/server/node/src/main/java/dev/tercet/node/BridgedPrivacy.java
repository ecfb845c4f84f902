package dev.tercet.node;

import dev.tercet.api.Privacy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link Privacy} for HTTP threads. */
record BridgedPrivacy(Bridge bridge) implements Privacy {
    @Override
    public Receipt erase(List<Long> numbers) {
        return bridge.call(backend -> backend.privacy().erase(numbers));
    }

    @Override
    public OrderPage erasures(long since, @Nullable String cursor) {
        return bridge.call(backend -> backend.privacy().erasures(since, cursor));
    }

    @Override
    public long renewReplay() {
        return bridge.call(backend -> backend.privacy().renewReplay());
    }

    @Override
    public Purge purge() {
        return bridge.call(backend -> backend.privacy().purge());
    }

    @Override
    public Retention retention() {
        return bridge.call(backend -> backend.privacy().retention());
    }

    @Override
    public Estimate estimate(long retentionS) {
        return bridge.call(backend -> backend.privacy().estimate(retentionS));
    }

    @Override
    public Retention setRetention(long retentionS, boolean confirmed, int seenVersion) {
        return bridge.call(backend -> backend.privacy().setRetention(retentionS, confirmed, seenVersion));
    }

    @Override
    public void acceptLeap() {
        bridge.run(backend -> backend.privacy().acceptLeap());
    }
}
