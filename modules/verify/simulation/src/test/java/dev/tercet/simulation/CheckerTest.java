package dev.tercet.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Answers;
import dev.tercet.api.ExportTable;
import dev.tercet.api.Moment;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.RetentionPolicy.Pace;
import dev.tercet.model.Settings;
import dev.tercet.simulation.History.Span;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** For each checker, a history that keeps every promise but that one. */
class CheckerTest {
    private static final long START = 1_800_000_000_000L;
    private static final Moment LOCAL = new Moment(true, 0, null, 0);

    private final History history = new History();
    private final Batch triangle = batch(1, 2, 2, 3, 3, 1);

    @BeforeEach
    void keepEveryPromise() {
        history.isAudited = true;
        attempt(triangle, 1_000, START + 1_100);
        triangle.countedFrom = START + 1_100;
        count(Moment.LATEST, 1_500, 1_000, 0, 0);
        count(Moment.LATEST, 2_500, 2_000, 1, 3);
        assertThat(Checker.judge(history)).isEmpty();
    }

    private Batch batch(long... ends) {
        history.batches.add(new Batch(0, "p", history.batches.size(), ends, false, 0));
        return history.batches.getLast();
    }

    /** Without a stamp, it is a refusal. */
    private void attempt(Batch batch, long atMillis, Long stamp) {
        batch.attempts.add(new Batch.Attempt(START + atMillis, START + atMillis + 200, stamp, stamp == null));
    }

    private void count(Moment moment, long atMillis, long watermarkMillis, long triangles, long edges) {
        Answers.Count count = new Answers.Count(START + watermarkMillis, triangles, edges);
        history.answers.add(new History.Answer(
                "a-1",
                0,
                new Question.Count(),
                moment,
                START + atMillis,
                START + atMillis + 100,
                new Question.Result(count.watermark(), count)));
    }

    private static Span span(long fromMillis, long untilMillis, Integer... sites) {
        return new Span("a fault", START + fromMillis, START + untilMillis, List.of(sites));
    }

    private void assertBreaksOnly(Checker checker) {
        assertThat(Checker.judge(history)).extracting(Violation::promise).containsExactly(checker.name());
    }

    @Test
    void anAcknowledgedBatchIsLost() {
        triangle.countedFrom = null;
        assertBreaksOnly(Checker.ACKNOWLEDGED_SURVIVES);
    }

    @Test
    void aQuestionGetsAnInternalError() {
        fail(ErrorCode.NOT_READY, Moment.LATEST);
        assertThat(Checker.judge(history)).isEmpty();
        fail(ErrorCode.INTERNAL, Moment.LATEST);
        assertBreaksOnly(Checker.ERRORS_ARE_TRUE);
    }

    @Test
    void aMomentWithinTheHistoryIsSaidToBeGone() {
        fail(ErrorCode.HISTORY_GONE, new Moment(false, 0, START - history.keptMillis, 0));
        assertThat(Checker.judge(history)).isEmpty();
        fail(ErrorCode.HISTORY_GONE, new Moment(false, 0, START, 0));
        assertBreaksOnly(Checker.ERRORS_ARE_TRUE);
    }

    @Test
    void aNodeOfAWholeClusterDeniesAnUpgradeForLong() {
        Question question = new Question.DaySurges(1, 5, START, OptionalLong.of(START));
        history.failures.add(new History.Failure(
                "a-1", question, Moment.LATEST, START + 6_000, START + 6_100, ErrorCode.CONFLICT, ""));
        history.calms.add(new History.Calm(START - 9_000, START + 4_000, List.of("a-1")));
        assertThat(Checker.judge(history)).isEmpty();
        history.calms.add(new History.Calm(START, START + 5_500, List.of("a-1")));
        assertBreaksOnly(Checker.ERRORS_ARE_TRUE);
    }

    @Test
    void aWholeClusterFailsQuestions() {
        fail(ErrorCode.NOT_READY, Moment.LATEST);
        fail(ErrorCode.SITE_UNREACHABLE, Moment.LATEST);
        assertThat(Checker.judge(history)).isEmpty();
        history.calms.add(new History.Calm(START, START + 4_000, List.of("a-1")));
        assertBreaksOnly(Checker.ANSWERS_BETWEEN_FAULTS);
    }

    @Test
    void expiryIsSlowerThanTheLoadExplains() {
        pace(21);
        assertBreaksOnly(Checker.EXPIRY_IS_ON_TIME);

        Batch large = batch(LongStream.range(10, 20_010).toArray());
        attempt(large, 3_000, START + 3_100);
        large.countedFrom = START + 3_100;
        assertThat(Checker.judge(history)).isEmpty();
        pace(600);
        assertBreaksOnly(Checker.EXPIRY_IS_ON_TIME);
    }

    private void pace(int slackS) {
        long epoch = Settings.DEFAULT.epochAt(START + 30_000);
        history.published.eras().put(epoch, new Lifetimes.Setting(60, new Pace(2 * slackS, 1), true, 0));
    }

    @Test
    void aSavedNoteIsLost() {
        review(3_000, "first", Alerts.State.FRAUD, "first");
        review(4_000, null, Alerts.State.FRAUD, "first");
        assertThat(Checker.judge(history)).isEmpty();
        review(5_000, "second", Alerts.State.BENIGN, "second");
        assertBreaksOnly(Checker.NOTES_AND_VERDICTS_SURVIVE);
    }

    @Test
    void aVerdictIsLost() {
        review(3_000, "first", Alerts.State.FRAUD, "first");
        review(4_000, null, Alerts.State.NEW, "first");
        assertBreaksOnly(Checker.NOTES_AND_VERDICTS_SURVIVE);
    }

    /** An edit with the note, or else a read, that shows an alert in this state with one note. */
    private void review(long atMillis, String note, Alerts.State state, String shownNote) {
        if (note != null) {
            history.edits.put(note, new Alerts.Edit(state, note, note, null));
        }
        Alerts.Alert alert = new Alerts.Alert("1", List.of(1L, 2L, 3L), 0, 0, 0, 1, "", state, shownNote, List.of());
        Alerts.Details shown =
                new Alerts.Details(0, alert, List.of(), List.of(new Alerts.Note("", 0, shownNote)), List.of());
        history.reviews.add(new History.Review(
                1, note, "a-1", START + atMillis, START + atMillis + 100, new Cluster.Reply<>(shown, null, "")));
    }

    @Test
    void anExportLacksAnEdge() {
        Question export = new Question.Export(ExportTable.EDGES, 10);
        list(export, List.of(List.of(2L, 3L), List.of(1L, 2L), List.of(1L, 3L)), null);
        assertThat(Checker.judge(history)).isEmpty();
        list(export, List.of(List.of(2L, 3L), List.of(1L, 2L)), null);
        assertBreaksOnly(Checker.EXACT_AT_T);
    }

    @Test
    void aCursorLeadsInACircle() {
        list(new Question.Contacts(1, 2), List.of(List.of(2L, firstSeen()), List.of(3L, firstSeen())), null);
        assertThat(Checker.judge(history)).isEmpty();
        list(new Question.Contacts(9, 2), List.of(), "again");
        assertBreaksOnly(Checker.EXACT_AT_T);
    }

    @Test
    void aContactHasTheWrongDate() {
        list(new Question.Contacts(1, 2), List.of(List.of(2L, firstSeen()), List.of(3L, firstSeen() - 60_000)), null);
        assertBreaksOnly(Checker.EXACT_AT_T);
    }

    private long firstSeen() {
        return new Recount(history).firstSeen(1, 2, START + 2_000);
    }

    private void list(Question question, List<List<Long>> rows, String next) {
        Question.Result result = Pages.read(_ -> new Pages.Page(START + 2_000, rows, next), 2, _ -> {});
        history.answers.add(
                new History.Answer("a-1", 0, question, Moment.LATEST, START + 3_000, START + 3_100, result));
    }

    private void fail(ErrorCode code, Moment moment) {
        Question question = new Question.Subscribers(List.of(1L));
        history.failures.add(new History.Failure("a-1", question, moment, START + 3_000, START + 3_100, code, ""));
    }

    @Test
    void aBatchIsKeptWaiting() {
        triangle.longestWaitMillis = 5_001;
        assertBreaksOnly(Checker.REPLIES_IN_TIME);
    }

    @Test
    void aRefusedBatchCounts() {
        Batch refused = batch(7, 8);
        attempt(refused, 3_000, null);
        refused.countedFrom = START + 3_100;
        assertBreaksOnly(Checker.REFUSED_NEVER_COUNTS);
    }

    @Test
    void aRetryGetsAnotherStamp() {
        attempt(triangle, 3_000, START + 3_100);
        assertBreaksOnly(Checker.RETRY_RETURNS_THE_STAMP);
    }

    @Test
    void aStampIsLate() {
        Batch late = batch(7, 8);
        attempt(late, 9_000, START + 6_000);
        late.countedFrom = START + 6_000;
        assertBreaksOnly(Checker.STAMP_IS_TIMELY);
    }

    @Test
    void aSavedBatchIsDenied() {
        triangle.lookups.add(new Batch.Lookup(START + 1_300, START + 1_400, null));
        assertBreaksOnly(Checker.LOOKUP_IS_FINAL);
    }

    @Test
    void aBatchIsStampedLaterThanEveryAttemptAllowed() {
        Batch late = batch(7, 8);
        late.notAfter = START + 3_099;
        late.attempts.add(new Batch.Attempt(START + 3_000, START + 4_000, null, false));
        late.countedFrom = START + 3_100;
        assertBreaksOnly(Checker.REFUSED_NEVER_COUNTS);
    }

    @Test
    void aBatchTurnsUpWithAStampThatItsDenialHadRuledOut() {
        Batch doubted = batch(7, 8);
        doubted.attempts.add(new Batch.Attempt(START + 3_000, START + 4_000, null, false));
        doubted.lookups.add(new Batch.Lookup(START + 6_000, START + 6_100, null, START + 3_100));
        doubted.countedFrom = START + 3_100;
        assertBreaksOnly(Checker.LOOKUP_IS_FINAL);
    }

    @Test
    void aBatchTurnsUpAfterItsRetiredSiteDeniedIt() {
        Batch doubted = batch(7, 8);
        doubted.attempts.add(new Batch.Attempt(START + 3_000, START + 4_000, null, false));
        doubted.lookups.add(new Batch.Lookup(START + 6_000, START + 6_100, null));
        doubted.countedFrom = START + 3_100;
        assertThat(Checker.judge(history)).isEmpty();
        history.retirements.add(span(5_000, 9_000, 0));
        assertBreaksOnly(Checker.LOOKUP_IS_FINAL);
    }

    @Test
    void aLoneSiteAcknowledges() {
        history.cuts.add(span(900, 1_400, 0));
        assertBreaksOnly(Checker.LONE_SITE_ACKNOWLEDGES_NOTHING);
    }

    @Test
    void theWatermarkPassesACut() {
        history.cuts.add(span(1_500, 5_000, 1));
        assertBreaksOnly(Checker.FREEZES_WHEN_CUT);
    }

    @Test
    void aTriangleCountsTwice() {
        count(Moment.LATEST, 3_500, 3_000, 2, 3);
        assertBreaksOnly(Checker.EXACT_AT_T);
    }

    @Test
    void theWatermarkGoesBackForDefaultAnswers() {
        count(LOCAL, 3_000, 1_500, 1, 3);
        assertThat(Checker.judge(history)).isEmpty();
        count(Moment.LATEST, 3_500, 1_500, 1, 3);
        assertBreaksOnly(Checker.T_NEVER_GOES_BACK);
    }

    @Test
    void theWatermarkGoesBackAtOneNode() {
        count(LOCAL, 3_000, 2_500, 1, 3);
        count(LOCAL, 3_500, 2_400, 1, 3);
        assertBreaksOnly(Checker.T_NEVER_GOES_BACK);
    }

    @Test
    void anAnswerIsOlderThanWasAskedFor() {
        count(Moment.atLeast(START + 3_100), 3_500, 3_000, 1, 3);
        assertBreaksOnly(Checker.T_IS_AS_ASKED);
    }

    @Test
    void theWatermarkIsInTheFuture() {
        count(Moment.LATEST, 3_500, 3_700, 1, 3);
        assertBreaksOnly(Checker.T_IS_NOT_IN_THE_FUTURE);
    }

    @Test
    void theWatermarkGrowsStale() {
        history.mildFaults.add(span(3_000, 20_000, 0));
        Batch later = batch(7, 7);
        attempt(later, 10_000, START + 10_100);
        later.countedFrom = START + 10_100;
        count(Moment.LATEST, 17_000, 16_500, 1, 3);
        assertBreaksOnly(Checker.FRESH_THROUGH_ONE_FAULT);
    }

    @Test
    void ingestStops() {
        history.mildFaults.add(span(3_000, 20_000, 0));
        count(Moment.LATEST, 10_000, 9_500, 1, 3);
        count(Moment.LATEST, 20_000, 19_500, 1, 3);
        assertBreaksOnly(Checker.INGEST_GOES_ON);
    }

    @Test
    void aSiteThatIsCutOffFallsSilent() {
        history.cuts.add(span(3_000, 20_000, 0));
        assertBreaksOnly(Checker.SERVES_WHILE_CUT);
    }
}
