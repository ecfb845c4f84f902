package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.tercet.api.Alerts;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import dev.tercet.client.TercetClient.Splitting;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console changes only the alert that is meant, also while saves are slow or their replies are lost. It runs over TLS. */
@EnabledIf(value = "dev.tercet.e2e.Browser#isInstalled", disabledReason = "chromium or chromedriver is not on the PATH")
class ConsoleEditsTest {
    private static final int RINGS = 30;
    private static final long FIRST = 4_790_000_000L;

    @TempDir
    Path folder;

    private Browser browser;
    private TercetClient client;
    private String node;
    private int lastUsed;

    /** The steps share a cluster and a browser, since those are slow to start. Each has alerts of its own. */
    @Test
    void onlyWhatIsMeantIsChangedAndOnlyWhatIsTrueIsShown() throws IOException {
        try (LocalCluster cluster = LocalCluster.up(
                        folder.resolve("cluster"),
                        Clique.threeSites(),
                        ClusterOptions.OWNED.withNodesPerSite(1).withTls());
                Browser opened = new Browser(folder)) {
            browser = opened;
            client = cluster.client().withPatience(Duration.ofMinutes(1));
            node = cluster.describe().node("oslo-1").url();
            ConsoleCasesTest.raiseAndSignIn(cluster, browser, RINGS);

            assertAll(
                    this::whatIsTypedWhileANoteIsSavingGoesIntoItsBox,
                    this::typingOutsideABoxClosesNothing,
                    this::aWordThatBeginsWithAKeyChangesNothing,
                    this::aVerdictByKeyIsAnnouncedAndCanBeUndone,
                    this::aKeyActsOnTheAlertThatTheFilterLeaves,
                    this::aBulkChangeSparesVerdictsAndAsksAboutColleagues,
                    this::aNoteWhoseReplyIsLostIsSavedOnce,
                    this::anUnconfirmedNoteThatIsExtendedIsNotDoubled,
                    this::aVerdictWhoseReplyWasLostCanBeGivenAgain,
                    this::aBulkChangeWithoutAReplyIsCalledUncertain,
                    this::aTypedNoteGoesWithTheAlert,
                    this::aTickEndsWithItsAlert,
                    this::aTickEndsWithItsRowThoughAnotherStays,
                    this::aRefusalNamesItsAlert,
                    this::aNewcomerIsNotShownWithAnOldVerdict,
                    this::aNumberWithoutItsCountryIsAskedAbout,
                    this::aReasonIsNotReplacedUnasked,
                    this::timesSayHowExactTheyAre,
                    this::anAlertWhoseMembersAreAllErasedSaysSo,
                    this::anOpenAlertAndItsFilesFollowEarlierCalls,
                    this::anAbsorbedAlertSendsItsVerdictAndNotesToTheWhole,
                    this::whatCannotBeReadIsNotCalledEmptyOrWell,
                    this::aShortenedTokenIsNamedAsTheCause,
                    () -> aRetiredSiteIsNotCalledWell(cluster));
            assertThat(browser.errors()).isEmpty();
        }
    }

    private void whatIsTypedWhileANoteIsSavingGoesIntoItsBox() {
        String id = openUnused();
        browser.intercept(
                "if (request.method === 'PATCH') await (window.held ??= new Promise(go => window.release = go))");
        browser.type("#note", "First" + Keys.chord(Keys.CONTROL, Keys.ENTER));
        browser.press("known number, benign");
        browser.run("window.release()");
        browser.awaitText("#notes ol", "First");
        assertThat(browser.value("#note")).isEqualTo("known number, benign");
        assertThat(notesOf(id)).containsExactly("First");
    }

    private void typingOutsideABoxClosesNothing() {
        String id = openUnused();
        // One script sends all, so that a busy machine makes no pause between them.
        browser.run(
                "[...'a fraud'].forEach(key => document.body.dispatchEvent(new KeyboardEvent('keydown', {key, bubbles: true})))");
        browser.awaitText("#toast", "typing outside a box");
        assertThat(stateOf(id)).isEqualTo(Alerts.State.NEW);
    }

    /** Each letter comes after a pause, so that no rule about speed can tell it from a command. */
    private void aWordThatBeginsWithAKeyChangesNothing() throws InterruptedException {
        String id = openUnused();
        browser.type("#note", "Calls a lot");
        browser.click("#members .toggle.watch");
        browser.awaitCount("#members .toggle.watch[aria-pressed=true]", 1);
        for (char letter : " but fog".toCharArray()) {
            browser.press(String.valueOf(letter));
            Thread.sleep(1_100);
        }
        browser.press("." + Keys.ENTER);
        browser.awaitCount("dialog, #toast .proposal", 0);
        assertThat(stateOf(id)).isEqualTo(Alerts.State.NEW);
        assertThat(notesOf(id)).isEmpty();
        browser.click("#members .toggle.watch[aria-pressed=true]");
        browser.awaitText("#toast", "is off the watch-list");
        browser.paste("#note", "");
    }

    private void aVerdictByKeyIsAnnouncedAndCanBeUndone() {
        String id = openUnused();
        browser.press("f");
        browser.awaitText("#toast", "Press Enter to mark alert " + id + " as fraud");
        browser.press(Keys.ENTER);
        browser.awaitText("#toast", "Alert " + id + " is marked as fraud");
        assertThat(stateOf(id)).isEqualTo(Alerts.State.FRAUD);
        browser.click("#undo");
        awaitReady(id);
        assertThat(stateOf(id)).isEqualTo(Alerts.State.NEW);
        assertThat(client.alert(id).alert().owner()).isNull();
    }

    private void anUnconfirmedNoteThatIsExtendedIsNotDoubled() {
        String id = openUnused();
        loseTheNextReply(id);
        browser.type("#note", "A shop." + Keys.chord(Keys.CONTROL, Keys.ENTER));
        browser.awaitText("#toast", "may or may not be saved");
        browser.type("#note", " And more." + Keys.chord(Keys.CONTROL, Keys.ENTER));
        browser.awaitText("#notes ol", "And more.");
        assertThat(notesOf(id)).containsExactly("A shop.", "And more.");
        assertThat(browser.value("#note")).isEmpty();
        assertThat(browser.text("#toast")).isEmpty();
    }

    private void aBulkChangeWithoutAReplyIsCalledUncertain() {
        String id = openUnused();
        browser.intercept("if (request.method === 'PATCH') throw await real(url, request)");
        browser.press("xb");
        browser.click("dialog .yes");
        browser.awaitText("#toast", "1 alert may or may not have changed");
        assertThat(browser.text("#toast")).doesNotContain("0 alerts");
        assertThat(stateOf(id)).isEqualTo(Alerts.State.BENIGN);
    }

    private void anOpenAlertAndItsFilesFollowEarlierCalls() throws IOException {
        String id = openUnused();
        List<Long> members = client.alert(id).alert().members();
        Instant earlier = Instant.now().minus(Duration.ofDays(4)).truncatedTo(ChronoUnit.DAYS);
        client.save(
                null, 0, Edges.wrap(members.get(0), members.get(1)), earlier.toEpochMilli(), _ -> {}, Splitting.NEVER);
        browser.awaitCount("#picture .pair.old", 1);
        browser.awaitText("#alert .reason", "27 of");

        LocalDate day = LocalDate.ofInstant(earlier, ZoneOffset.UTC);
        browser.click("#save-pairs");
        assertThat(browser.awaitDownload("alert-" + id + ".csv"))
                .filteredOn(row -> row.endsWith("," + day))
                .hasSize(1);
        browser.click("#save-report");
        assertThat(String.join("", browser.awaitDownload("alert-" + id + ".html")))
                .contains(DateTimeFormatter.ofPattern("d MMM uuuu", Locale.US).format(day), "27 of")
                .doesNotContain("long before the ring formed");
    }

    private void anAbsorbedAlertSendsItsVerdictAndNotesToTheWhole() {
        String whole = mark(unused(), Alerts.State.OPEN, "anna");
        String part = openUnused();
        Edges between = new Edges(0);
        List<Long> others = client.alert(whole).alert().members();
        client.alert(part).alert().members().forEach(member -> others.forEach(other -> between.add(member, other)));
        client.save(null, 0, between);
        browser.awaitText("#alert .earlier", "a part of a larger ring, which is alert " + whole);
        browser.awaitCount("#fraud, #benign", 0);

        browser.type("#note", "Stolen cards" + Keys.chord(Keys.CONTROL, Keys.ENTER));
        browser.awaitText("#notes ol", "Stolen cards");
        browser.click("#whole");
        browser.awaitText("#alert .title", "Alert " + whole + " ", "Ring of 16");
        browser.awaitText("#notes ol", "On alert #" + part, "Stolen cards");
    }

    private void aShortenedTokenIsNamedAsTheCause() {
        String token = (String) browser.run("return sessionStorage.token");
        browser.run("sessionStorage.clear()");
        browser.open(node);
        browser.enter("#token", token.substring(0, 40) + "…");
        browser.awaitText("#sign-in-problem", "not a whole token");
        browser.enter("#token", token);
        browser.awaitText("#me", "kari");
        assertThat(browser.address()).startsWith("https://");
    }

    private void aRetiredSiteIsNotCalledWell(LocalCluster cluster) {
        String site = cluster.otherSites("oslo").getLast();
        cluster.kill(site + "-1");
        client.atSite("oslo").retire(site);
        browser.open(node + "/#page=operations");
        browser.awaitText("#health", "without 1 retired site", "no records are taken at " + site);
        browser.awaitText("#sites", site + " (retired)");
    }

    private void aKeyActsOnTheAlertThatTheFilterLeaves() {
        String open = openUnused();
        String meant = unused();
        browser.press("s#" + meant + Keys.ESCAPE);
        awaitReady(meant);
        assertThat(browser.value("#find")).isEqualTo("#" + meant);
        browser.press("f" + Keys.ENTER);
        browser.awaitText("#alerts", "No alert in this folder matches");
        assertThat(List.of(stateOf(open), stateOf(meant))).containsExactly(Alerts.State.NEW, Alerts.State.FRAUD);
    }

    private void aBulkChangeSparesVerdictsAndAsksAboutColleagues() {
        String closed = mark(unused(), Alerts.State.BENIGN, "anna");
        browser.open(node + "/#folder=benign");
        browser.awaitText("#alerts", "anna");
        browser.press("Xt" + Keys.ENTER);
        browser.awaitText("#toast", "0 alerts changed", "closed as benign");
        assertThat(stateOf(closed)).isEqualTo(Alerts.State.BENIGN);

        String taken = mark(unused(), Alerts.State.OPEN, "anna");
        browser.open(node + "/#folder=team");
        browser.awaitText("#alerts", "anna");
        browser.press("Xt" + Keys.ENTER);
        browser.awaitText("dialog", "away from anna");
        browser.click("dialog .no");
        assertThat(client.alert(taken).alert().owner()).isEqualTo("anna");

        browser.open(node + "/#alert=" + closed);
        browser.click("#reopen");
        browser.awaitText("#notes", "kari: Assigned to kari. Marked as open");
    }

    private void aNoteWhoseReplyIsLostIsSavedOnce() {
        String id = openUnused();
        loseTheNextReply(id);
        browser.type("#note", "Once" + Keys.chord(Keys.CONTROL, Keys.ENTER));
        browser.awaitText("#toast", "may or may not be saved");
        browser.click("#take");
        browser.awaitCount("#release:enabled", 1);
        browser.click("#fraud");
        browser.awaitCount("#reopen:enabled", 1);
        assertThat(notesOf(id)).containsExactly("Once");
        assertThat(browser.value("#note")).isEmpty();
    }

    private void aVerdictWhoseReplyWasLostCanBeGivenAgain() {
        String id = openUnused();
        loseTheNextReply(id);
        browser.click("#fraud");
        browser.awaitText("#toast", "may or may not be saved");
        mark(id, Alerts.State.NEW, "");
        browser.click("#fraud");
        browser.awaitCount("#reopen", 1);
        assertThat(stateOf(id)).isEqualTo(Alerts.State.FRAUD);
    }

    private void aTypedNoteGoesWithTheAlert() {
        String given = openUnused();
        browser.type("#note", "Yours" + Keys.ESCAPE);
        browser.press("g" + Keys.ENTER);
        browser.enter("#colleague", "nils");
        browser.awaitText("#alert .title", "nils");
        assertThat(notesOf(given)).containsExactly("Yours");

        String ticked = openUnused();
        browser.type("#note", "A shop" + Keys.ESCAPE);
        browser.press("xb");
        browser.click("dialog .yes");
        browser.awaitText("#toast", "1 alert changed");
        assertThat(notesOf(ticked)).containsExactly("A shop");

        String mine = mark(unused(), Alerts.State.OPEN, "Kari");
        browser.click("#folders .mine");
        browser.awaitText("#alerts", "#" + mine + " ");
    }

    private void aTickEndsWithItsAlert() {
        String id = openUnused();
        browser.press("x");
        browser.awaitText("#chosen", "1 ticked");
        browser.click("#benign");
        browser.awaitCount("#chosen[hidden]", 1);
        assertThat(stateOf(id)).isEqualTo(Alerts.State.BENIGN);
    }

    private void aTickEndsWithItsRowThoughAnotherStays() {
        String leaving = openUnused();
        browser.press("x");
        browser.awaitText("#chosen", "1 ticked");
        browser.click("#alerts .tick[aria-checked=false]");
        browser.awaitText("#chosen", "2 ticked");
        mark(leaving, Alerts.State.OPEN, "anna");
        browser.awaitText("#chosen", "1 ticked");
        browser.click("#chosen [aria-label='Tick none']");
    }

    private void aRefusalNamesItsAlert() {
        String id = openUnused();
        stopRefreshing(id);
        mark(id, Alerts.State.FRAUD, "anna");
        browser.press("f" + Keys.ENTER);
        browser.awaitText("#toast", "Alert " + id + ":", "anna");
    }

    private void anAlertWhoseMembersAreAllErasedSaysSo() {
        String id = unused();
        client.erase(client.alert(id).alert().members());
        browser.open(node + "/#alert=" + id);
        browser.awaitText("#alerts .row[aria-current=true]", "All members were erased");
    }

    private void aNewcomerIsNotShownWithAnOldVerdict() {
        String id = mark(unused(), Alerts.State.FRAUD, "anna");
        long member = client.alert(id).alert().members().getFirst();
        client.save(null, 0, Edges.wrap(ConsoleSafetyTest.clique(member, 12).toArray()));
        browser.open(node + "/#alert=" + id);
        browser.awaitText("#alert .title", "Ring of 12");
        browser.enter("#number", "+" + (member + 11));
        browser.awaitText("#detail .cases", "Joined after the verdict");
        browser.enter("#number", "+" + member);
        browser.awaitText("#detail .cases", "Was fraud");
    }

    private void aNumberWithoutItsCountryIsAskedAbout() {
        for (String field : List.of("#number", "#followed")) {
            browser.open(node + "/#page=watch");
            browser.enter(field, "930 00 010");
            browser.awaitText("dialog", "country code", "+93000010");
        }
    }

    private void aReasonIsNotReplacedUnasked() {
        browser.open(node + "/#page=lists");
        for (String reason : List.of("A hospital", "A test line")) {
            browser.paste("#allow-list [name=why]", reason);
            browser.enter("#allow-list [name=number]", "+4722334455");
            browser.awaitText("#allow-list li", "A hospital");
        }
        browser.awaitText("dialog", "A hospital", "Replace that reason?");
    }

    private void timesSayHowExactTheyAre() throws IOException {
        String id = openUnused();
        browser.click("#save-pairs");
        assertThat(browser.awaitDownload("alert-" + id + ".csv").getLast()).matches(".*,[\\d-]{10}(T\\d\\d:\\d\\dZ)?");

        browser.open(node + "/#page=watch&numbers=" + (FIRST - 1));
        browser.awaitText("#watched tbody", "+" + (FIRST - 1));
        browser.click("#to-inbox");
        long stamp = client.save(null, 0, Edges.wrap(FIRST - 1, FIRST - 2)).stamp();
        var _ = client.count(Moment.atLeast(stamp + 6_000));
        browser.click("#to-watch");
        browser.awaitText("#watched tbody", "between");
    }

    /** The page is given a changed status, since a cut or a load would take long. */
    private void whatCannotBeReadIsNotCalledEmptyOrWell() {
        browser.open(node + "/#page=operations");
        browser.intercept("""
                if (url.startsWith('/v1/status')) {
                  const status = {...await (await real(url, request)).json(), state: 'fresh', redundant: true};
                  status.headroom = {capacity: {records_per_s: 400, used_percent: 75, limited_by: 'counting', at: 'a'}};
                  status.links[0].up = !window.isCut;
                  return Response.json(status);
                }""");
        browser.awaitText("#health .headline", "little reserve");
        browser.awaitText("#health dl", "75% of about 400/s", "Counting on a");
        browser.run("window.isCut = true");
        browser.awaitText("#health .headline", "without 1 link");

        browser.open(node + "/#page=watch");
        browser.intercept("throw new Error()");
        browser.awaitText("#watched", "The watch-list cannot be read");
        browser.click("#pages [data-page=operations]");
        browser.awaitText("#health .headline", "not known");
    }

    private String unused() {
        return Integer.toString(++lastUsed);
    }

    private String openUnused() {
        String id = unused();
        browser.open(node + "/#alert=" + id);
        awaitReady(id);
        return id;
    }

    private void awaitReady(String id) {
        browser.awaitText("#alert .title", "Alert " + id + " ");
        browser.awaitText("#alerts .row[aria-current=true]", "#" + id + " ");
        browser.awaitCount("#fraud:enabled", 1);
    }

    private String mark(String id, Alerts.State state, String owner) {
        return client.editAlert(id, new Alerts.Edit(state, owner, null, null))
                .alert()
                .id();
    }

    private Alerts.State stateOf(String id) {
        return client.alert(id).alert().state();
    }

    private List<String> notesOf(String id) {
        return client.alert(id).notes().stream().map(Alerts.Note::text).toList();
    }

    private void stopRefreshing(String id) {
        browser.intercept("if (url === '/v1/alerts/" + id + "?') throw new Error()");
        browser.awaitText("#alert", "Not refreshed");
    }

    private void loseTheNextReply(String id) {
        stopRefreshing(id);
        browser.intercept(
                "if (request.method === 'PATCH' && !window.lost) throw window.lost = await real(url, request)");
    }
}
