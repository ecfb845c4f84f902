package dev.tercet.checker;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Attempt;
import dev.tercet.checker.Event.Batch;
import dev.tercet.checker.Event.LookUp;
import dev.tercet.checker.Event.Purpose;
import dev.tercet.checker.Event.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Everything that the clients of one cluster saw, from one recorder or several. Answers are in order of receipt. */
record History(
        List<Run> runs,
        List<Attempt> attempts,
        List<LookUp> lookUps,
        List<Answer> answers,
        List<Event.Erasure> erasures,
        List<Event.ErasurePage> erasurePages,
        List<Event.Retention> retentions,
        List<Event.Review> reviews) {
    static final ObjectMapper JSON = new ObjectMapper();

    static History empty() {
        return new History(
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    static History read(List<Path> files) throws IOException {
        History history = empty();
        for (Path file : files) {
            try (var events = JSON.readerFor(Event.class).<Event>readValues(file.toFile())) {
                events.forEachRemaining(history::add);
            }
        }
        if (history.runs.size() != files.size()
                || history.runs.stream()
                        .anyMatch(run -> run.version() != Event.VERSION || run.seed() != history.seed())) {
            throw new IOException("each history must be finished, and of one version and seed: " + history.runs);
        }
        history.attempts.sort(
                Comparator.comparingLong(attempt -> attempt.reply().received()));
        history.answers.sort(Comparator.comparingLong(answer -> answer.reply().received()));
        return history;
    }

    private void add(Event event) {
        switch (event) {
            case Run run -> runs.add(run);
            case Attempt attempt -> attempts.add(attempt);
            case LookUp lookUp -> lookUps.add(lookUp);
            case Answer answer -> answers.add(answer);
            case Event.Erasure erasure -> erasures.add(erasure);
            case Event.ErasurePage page -> erasurePages.add(page);
            case Event.Retention retention -> retentions.add(retention);
            case Event.Review review -> reviews.add(review);
        }
    }

    long seed() {
        return runs.getFirst().seed();
    }

    long start() {
        return runs.stream().mapToLong(Run::from).min().orElseThrow();
    }

    /** When the load stopped. */
    long end() {
        return runs.stream().mapToLong(Run::until).max().orElseThrow();
    }

    long sites() {
        return runs.stream().flatMap(run -> run.sites().stream()).distinct().count();
    }

    List<Answer> currentAnswers() {
        return answers.stream().filter(Answer::current).toList();
    }

    /** The stamp that each saved batch was first reported with. */
    Map<Batch, Long> stamps() {
        Map<Batch, Long> stamps = new HashMap<>();
        for (Attempt attempt : attempts) {
            if (attempt.purpose() == Purpose.SAVE && attempt.acknowledged()) {
                stamps.putIfAbsent(attempt.batch(), attempt.reply().number("stamp"));
            }
        }
        Set<Batch> doubted = doubted();
        for (LookUp lookUp : lookUps) {
            if (lookUp.reply().succeeded() && doubted.contains(lookUp.batch())) {
                stamps.putIfAbsent(lookUp.batch(), lookUp.reply().number("stamp"));
            }
        }
        return stamps;
    }

    /** Batches that an attempt with an unknown outcome may have saved. */
    Set<Batch> doubted() {
        return attempts.stream()
                .filter(attempt -> attempt.purpose() == Purpose.SAVE && attempt.unknown())
                .map(Attempt::batch)
                .collect(Collectors.toSet());
    }
}
