package dev.tercet.checker;

import dev.tercet.checker.Event.Answer;
import dev.tercet.checker.Event.Kind;
import dev.tercet.checker.Event.Question;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Asks one site's nodes a mix of questions. It carries no watermark, so that only the cluster keeps T in order. */
record Analyst(Recording recording, String site, long historyS) {
    private static final long PAUSE_MS = 400;
    /** Of the history: a minute for a surge's window, and a minute for T's age. By default, 14 minutes are left. */
    private static final long UNASKED_S = 120;

    private static final int[] WINDOWS_S = {2, 10, Recount.LONGEST_WINDOW_S};
    private static final int MAX_PAGES = 3;

    /** Asks only for the count, so that a site is still heard from while other questions wait on a missing one. */
    void keepCounting() throws InterruptedException {
        while (true) {
            askOrFallBack(Question.of(Kind.COUNT, List.of()));
        }
    }

    void keepAsking() throws InterruptedException {
        while (true) {
            askOrFallBack(anyQuestion());
        }
    }

    private void askOrFallBack(Question question) throws InterruptedException {
        if (ask(question).reply().status() == 503 && !question.local()) {
            ask(Question.of(Kind.COUNT, List.of()).locally());
        }
        Thread.sleep(PAUSE_MS);
    }

    private Question anyQuestion() {
        RandomGenerator random = ThreadLocalRandom.current();
        int dice = random.nextInt(100);
        if (dice < 4) {
            return Question.of(Kind.SURGES, List.of()).sized(WINDOWS_S[random.nextInt(WINDOWS_S.length)], 20);
        } else if (dice < 8) {
            return Question.of(Kind.TRIANGLES, recording.someNumbers(1)).sized(0, 20);
        }
        Question question = dice < 50
                ? Question.of(Kind.COUNT, List.of())
                : Question.of(Kind.SUBSCRIBERS, recording.someNumbers(dice < 80 ? 1 : 8));
        long newest = recording.newestWatermark.get();
        long oldest = Math.max(
                recording.firstWatermark.get(),
                question.kind() == Kind.COUNT ? 0 : System.currentTimeMillis() - 1_000 * (historyS - UNASKED_S));
        return switch (random.nextInt(10)) {
            case 0 -> question.locally();
            case 1 -> question.atLeast(recording.newestStamp.get());
            case 2 -> oldest < newest ? question.asOf(random.nextLong(oldest, newest + 1)) : question;
            default -> question;
        };
    }

    Answer ask(Question question) throws InterruptedException {
        Reply reply = get(pathOf(question));
        List<Reply> laterPages = new ArrayList<>();
        Reply page = reply;
        while (page.json().hasNonNull("next") && laterPages.size() < MAX_PAGES) {
            page = get(pathOf(question) + "&cursor=" + URLEncoder.encode(page.text("next"), StandardCharsets.UTF_8));
            if (page.succeeded()) {
                laterPages.add(page);
            } else {
                recording.write(Answer.of(question, page, List.of()));
            }
        }
        Answer answer = Answer.of(question, reply, laterPages);
        recording.write(answer);
        if (answer.current()) {
            recording.firstWatermark.compareAndSet(0, answer.watermark());
            recording.newestWatermark.accumulateAndGet(answer.watermark(), Math::max);
        }
        return answer;
    }

    private Reply get(String path) throws InterruptedException {
        return recording.endpoints.get(recording.endpoints.pick(site), path);
    }

    static String pathOf(Question question) {
        String numbers = question.numbers().stream().map(String::valueOf).collect(Collectors.joining(","));
        List<String> parameters = new ArrayList<>();
        String path = switch (question.kind()) {
            case COUNT -> "count";
            case SUBSCRIBERS -> question.numbers().size() == 1 ? "subscribers/" + numbers : "subscribers";
            case SURGES -> "surges";
            case TRIANGLES -> "subscribers/" + numbers + "/triangles";
            case CONTACTS -> "subscribers/" + numbers + "/contacts";
            case WATCH -> "watch";
        };
        if (question.numbers().size() > 1) {
            parameters.add("numbers=" + numbers);
        }
        if (question.windowS() > 0) {
            parameters.add("window_s=" + question.windowS());
        }
        if (question.limit() > 0) {
            parameters.add("limit=" + question.limit());
        }
        if (question.local()) {
            parameters.add("consistency=local");
        }
        if (question.minWatermark() > 0) {
            parameters.add("timeout_ms=1500&min_watermark=" + question.minWatermark());
        }
        if (question.at() > 0) {
            parameters.add("at=" + question.at());
        }
        return "/v1/" + path + (parameters.isEmpty() ? "" : "?" + String.join("&", parameters));
    }
}
