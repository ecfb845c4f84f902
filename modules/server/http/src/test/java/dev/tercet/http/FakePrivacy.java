package dev.tercet.http;

import dev.tercet.api.Privacy;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.TercetException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

final class FakePrivacy implements Privacy {
    final List<Long> erased = new CopyOnWriteArrayList<>();
    volatile @Nullable TercetException failure;
    volatile Runnable whileListing = () -> {};

    @Override
    public Receipt erase(List<Long> numbers) {
        if (failure != null) {
            throw failure;
        }
        erased.addAll(numbers);
        return new Receipt(700, numbers.size() == 1 ? null : 1_200L);
    }

    @Override
    public OrderPage erasures(long since, @Nullable String cursor) {
        whileListing.run();
        return new OrderPage("5a17", true, List.of(new Order(700, 700, List.of(Privacy.fingerprint("5a17", 7)))), "1");
    }

    @Override
    public long renewReplay() {
        return 7_000;
    }

    @Override
    public Purge purge() {
        return new Purge(600, 86_400, List.of(new Holder("oslo-1", "graphs", 600)));
    }

    @Override
    public Retention retention() {
        return new Retention(60, 500, RetentionPolicy.first(60, 5).eras(), 100, 4, "42");
    }

    @Override
    public Estimate estimate(long retentionS) {
        return new Estimate(10, 3);
    }

    @Override
    public Retention setRetention(long retentionS, boolean confirmed, int seenVersion) {
        if (seenVersion < 3) {
            throw new TercetException(ErrorCode.NOT_READY, "an operator has changed the cluster");
        }
        return retention();
    }

    @Override
    public void acceptLeap() {}
}
