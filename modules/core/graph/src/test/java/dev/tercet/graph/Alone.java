package dev.tercet.graph;

import dev.tercet.model.Build;
import dev.tercet.model.Credits;
import dev.tercet.model.Edges;
import dev.tercet.model.Erasure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A duty of one group. The number of an epoch serves as the date of its calls. */
final class Alone implements Forgetting.Team {
    private final Replica replica;
    private final ShardGroup group;
    private final Calendar calendar;
    Agenda agenda = Agenda.EMPTY;
    long position;
    boolean looksAhead;
    int closed;

    Alone(Replica replica, Grouping grouping, Calendar calendar) {
        this(replica, replica.group(grouping, 0), calendar);
    }

    Alone(Replica replica, ShardGroup group, Calendar calendar) {
        this.replica = replica;
        this.group = group;
        this.calendar = calendar;
    }

    /** Goes on from here. */
    Alone under(Calendar next) {
        Alone alone = new Alone(replica, group, next);
        alone.agenda = agenda;
        alone.position = position;
        return alone;
    }

    /** How many edges left in each step that had any. */
    List<Long> departuresUntil(long last) {
        List<Long> departures = new ArrayList<>();
        for (long epoch; (epoch = agenda.nextStep(position, calendar)) <= last; ) {
            departures.add(-close(epoch, new Edges(0)).edges());
        }
        return departures.stream().filter(edges -> edges > 0).toList();
    }

    Credits close(long epoch, Edges records) {
        return close(epoch, records, List.of(), false);
    }

    /** @param hasTransfer whether a step of a transfer follows, which counts as records do */
    Credits close(long epoch, Edges records, List<Erasure> erasures, boolean hasTransfer) {
        Forgetting forgetting = new Forgetting(this, calendar, agenda, epoch, erasures, Build.FORMAT);
        Credits departures = forgetting.depart();
        if (hasTransfer) {
            forgetting.endLull();
        } else if (looksAhead && records.size() == 0) {
            forgetting.lookAhead();
        }
        closed++;
        forgetting.finish(
                records.size() == 0 && erasures.isEmpty() && !hasTransfer
                        ? List.of()
                        : forgetting
                                .arrive(Arrivals.of(Math.toIntExact(epoch), 1, _ -> records))
                                .changes());
        agenda = forgetting.agenda();
        position = epoch;
        return departures;
    }

    @Override
    public <T> T compute(Function<ShardGroup, T> work) {
        return work.apply(group);
    }

    @Override
    public List<byte[]> swap(List<byte[]> messages) {
        return messages;
    }

    @Override
    public Pass.Outcome pass(HalfEpoch half, Valuation valuation, Function<ShardGroup, Pass.Share> share) {
        Pass pass = group.begin(half, valuation);
        List<Message> messages = pass.deduplicate(share.apply(group));
        while (!messages.isEmpty()) {
            messages = pass.exchange(messages);
        }
        return pass.finish();
    }

    @Override
    public void apply(List<Changes> changes) {
        changes.forEach(some -> replica.shards.get(some.shard()).apply(Changes.decode(some.encode())));
    }
}
