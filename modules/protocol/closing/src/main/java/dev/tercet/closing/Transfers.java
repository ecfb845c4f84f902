package dev.tercet.closing;

import dev.tercet.feed.FeedId;
import dev.tercet.feed.Merge;
import dev.tercet.graph.Agenda;
import dev.tercet.graph.Calendar;
import dev.tercet.graph.Forgetting;
import dev.tercet.graph.TransferStep;
import dev.tercet.model.Assignment;
import dev.tercet.model.Part;
import dev.tercet.model.Sections;
import dev.tercet.model.Transfer;
import dev.tercet.platform.Holding;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Scope;
import dev.tercet.platform.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's work for the {@link Transfer} of one set of rules, if there is any. Copies travel as sections of the
 * source's credits. So they too follow from the lanes alone, any replica can serve them, and they can be computed again.
 */
final class Transfers implements AutoCloseable {
    private final Platform platform;
    private final Exchange exchange;
    private final int duty;
    private final long stepEpochs;
    private final @Nullable Transfer transfer;
    private final @Nullable Merge copies;

    /** @param position the last epoch that the leader has completed */
    Transfers(Surroundings node, Scope scope, Part part, Exchange exchange, Assignment assignment, long position) {
        this.platform = node.platform();
        this.exchange = exchange;
        this.duty = part.duty();
        this.stepEpochs = node.state().record().settings().stepEpochs();
        this.transfer = assignment.involves(duty) ? assignment.transfer() : null;
        this.copies = transfer != null && transfer.copiesTo(duty) && nextStep(position) < Long.MAX_VALUE
                ? node.feeds()
                        .merge(scope, position)
                        .add(FeedId.credits(new Part(transfer.source(), part.index())), 1L << Transfer.tagFor(duty))
                : null;
    }

    /** The first epoch after the given one that has a step, or the largest long. */
    long nextStep(long after) {
        return transfer == null ? Long.MAX_VALUE : transfer.nextStep(after, stepEpochs);
    }

    boolean hasStep(long epoch) {
        return nextStep(epoch - 1) == epoch;
    }

    /** Takes the epoch's step, if it has one. Returns the sections to add to this part's credits. */
    List<byte[]> step(Forgetting.Team team, Calendar calendar, Agenda agenda, long epoch, Stopwatch stopwatch) {
        if (transfer == null || !hasStep(epoch)) {
            return List.of();
        }
        TransferStep step = new TransferStep(transfer, calendar, agenda, epoch);
        if (copies != null) {
            step.adopt(team, stopwatch.during(Stage.IDLE, () -> awaitCopy(copies, epoch)));
        } else if (transfer.drops()) {
            step.drop(team);
        } else {
            return send(team, step, transfer);
        }
        return List.of();
    }

    @Override
    public void close() {
        if (copies != null) {
            copies.close();
        }
    }

    private static List<byte[]> send(Forgetting.Team team, TransferStep step, Transfer transfer) {
        List<Integer> gaining = IntStream.range(0, transfer.gains().size())
                .filter(transfer::copiesTo)
                .boxed()
                .toList();
        List<Long> classes = gaining.stream().map(transfer.gains()::get).toList();
        List<byte[]> bodies = step.copy(team, classes);
        return IntStream.range(0, gaining.size())
                .mapToObj(i -> Sections.of(Transfer.tagFor(gaining.get(i)), bodies.get(i), bodies.get(i).length))
                .toList();
    }

    private byte[] awaitCopy(Merge feed, long epoch) {
        List<Merge.Epoch> found = new ArrayList<>();
        for (long through = 0; through < epoch; ) {
            Merge.Step step = feed.next(Long.MAX_VALUE, platform.tuning().deadlines().pollMillis, epoch);
            if (!exchange.isOpen()) {
                throw new Exchange.Abandoned();
            }
            found.addAll(step.epochs());
            through = step.through();
        }
        if (found.size() != 1 || found.getFirst().epoch() != epoch) {
            throw platform.scheduler().halt("the source of a transfer has no step at epoch " + epoch);
        }
        byte[] section = found.getFirst().payloads().getFirst();
        platform.counters().hold(Holding.TRANSFER, section.length, section.length);
        return Arrays.copyOfRange(section, Sections.HEADER_BYTES, section.length);
    }
}
