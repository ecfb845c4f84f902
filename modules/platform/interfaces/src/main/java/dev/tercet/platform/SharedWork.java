package dev.tercet.platform;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Something that one question builds and later ones use, such as an index. That may take longer than any one caller
 * waits. So it goes on while questions keep coming, and ends a short while after the last one's caller has gone.
 */
public final class SharedWork {
    private final Platform platform;
    private final ReadBudget budget;
    private final List<Read> questions = new ArrayList<>();
    private long wantedMillis;

    public SharedWork(Platform platform, ReadBudget budget) {
        this.platform = platform;
        this.budget = budget;
    }

    /** Answers a question that does the work, or waits for it. */
    public <T> T answer(Read question, Supplier<T> answer) {
        noteWanted();
        questions.add(question);
        try {
            return answer.get();
        } finally {
            questions.remove(question);
        }
    }

    /** The read in which the work is done. */
    public Read begin() {
        noteWanted();
        return new Read(platform, budget, new Caller(), this::millisLeft);
    }

    private long millisLeft() {
        if (questions.stream().anyMatch(Read::isAwaited)) {
            noteWanted();
        }
        return wantedMillis
                + platform.tuning().query().unwantedMillis
                - platform.scheduler().monotonicMillis();
    }

    private void noteWanted() {
        wantedMillis = platform.scheduler().monotonicMillis();
    }
}
