package dev.tercet.node;

import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.FeedPosition;
import dev.tercet.api.Moment;
import java.time.LocalDate;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** {@link Answers} for HTTP threads. */
record BridgedAnswers(Bridge bridge, BooleanSupplier hasClientGone) implements Answers {
    @Override
    public Answers until(BooleanSupplier hasGone) {
        return new BridgedAnswers(bridge, hasGone);
    }

    @Override
    public Count count(Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().count(moment));
    }

    @Override
    public Subscribers subscribers(List<Long> numbers, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().subscribers(numbers, moment));
    }

    @Override
    public TrianglePage triangles(long number, int limit, @Nullable String cursor, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().triangles(number, limit, cursor, moment));
    }

    @Override
    public ContactPage contacts(long number, int limit, @Nullable String cursor, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().contacts(number, limit, cursor, moment));
    }

    @Override
    public Surges surgesOfPrefix(int windowS, int limit, long prefix, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().surgesOfPrefix(windowS, limit, prefix, moment));
    }

    @Override
    public Rings rings(int windowS, int limit, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().rings(windowS, limit, moment));
    }

    @Override
    public History history(long number, int windowS, int points, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().history(number, windowS, points, moment));
    }

    @Override
    public Days days(long number, int days, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().days(number, days, moment));
    }

    @Override
    public Group group(List<Long> numbers, @Nullable LocalDate on, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().group(numbers, on, moment));
    }

    @Override
    public Near near(List<Long> numbers, int limit, int maxContacts, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().near(numbers, limit, maxContacts, moment));
    }

    @Override
    public ExportPage export(ExportTable table, int limit, @Nullable String cursor, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().export(table, limit, cursor, moment));
    }

    @Override
    public ExportPage changes(@Nullable FeedPosition since, int limit, @Nullable String cursor, Moment moment) {
        return bridge.call(hasClientGone, backend -> backend.answers().changes(since, limit, cursor, moment));
    }

    @Override
    public int placeOf(long number) {
        return bridge.onThisThread().answers().placeOf(number);
    }
}
