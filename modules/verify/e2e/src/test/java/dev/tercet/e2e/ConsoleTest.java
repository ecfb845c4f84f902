package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.client.TercetClient;
import dev.tercet.http.TokenIssuer;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** An analyst's day, in a real browser, at a real cluster. */
@EnabledIf(value = "dev.tercet.e2e.Browser#isInstalled", disabledReason = "chromium or chromedriver is not on the PATH")
class ConsoleTest {
    private static final Clique CORE = new Clique(5);
    private static final Clique RING = new Clique(9);
    /** The ring with more members, each of whom has more triangles than one page draws. */
    private static final Clique GROWN = new Clique(24);

    /** Knows the ring's last two members, which makes one more triangle. It is allowed, so it joins no alert. */
    private static final long OUTSIDER = 47_555_000_000L;

    private static final long LAST = RING.member(8);
    private static final long LAST_BUT_ONE = RING.member(7);
    private static final int ORDINARY_CALLS = 100_000;
    private static final String NOTE = "Bought at one shop <script>alert(1)</script>";

    private static final DateTimeFormatter IN_FILES =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Browser browser;
    private String node;
    private String kari;
    private String nils;
    private String alert;
    private long sequence;

    @Test
    void anAnalystWorksAnAlertAndIsToldWhenTheFiguresStandStill() throws IOException {
        try (LocalCluster started = LocalCluster.up(
                        folder.resolve("cluster"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(2));
                Browser opened = new Browser(folder)) {
            cluster = started;
            browser = opened;
            node = cluster.describe().node("oslo-1").url();
            TokenIssuer issuer = TokenIssuer.load(cluster.directory().resolve("secrets"));
            kari = issuer.issue("kari", Role.ANALYST).token();
            nils = issuer.issue("nils", Role.ANALYST).token();

            onlyAGoodTokenSignsIn();
            aRingThatNobodyAskedAboutReachesTheInbox();
            anAlertIsNotTakenFromAColleagueUnawares();
            theRingIsSeenForming();
            membersExpandToTheContactThatTheyShare();
            numbersAreWatchedAndAllowed();
            notesAndTheVerdictAreKept();
            theEvidenceIsExported();
            aPhoneShowsTheListAndThenTheAlert();

            theRingIsCountedListedAndDrawn();
            aSearchDrawsTheNumbersTriangles();
            aPinnedLinkShowsThePastAndExportsIt();
            aBusyNumberIsDrawnInPages();
            aCutFreezesTheWatermarkAndAnswersTurnLocal();
            aDeadNodeIsCalledOut();

            assertThat(browser.errors()).isEmpty();
            List<URI> requests = browser.requests();
            assertThat(requests)
                    .allSatisfy(request -> assertThat(request.toString())
                            .startsWith(node + "/")
                            .doesNotContain(kari));
            assertThat(requests.stream()
                            .filter(request -> request.getPath().equals("/v1/count"))
                            .map(ConsoleTest::minWatermark))
                    .isSorted()
                    .anyMatch(stamp -> stamp > 0);

            theAlertsLinkWorksForAColleagueAtAnotherSite();
        }
    }

    private void onlyAGoodTokenSignsIn() {
        browser.open(node + "/");
        browser.enter("#token", "guess");
        browser.awaitText("#sign-in-problem", "refused");

        browser.enter("#token", kari);
        browser.awaitText("#alerts", "Nothing is waiting");
        browser.openTab(node + "/");
        browser.awaitExactly("#me", "kari");
        browser.closeTab();
    }

    private void aRingThatNobodyAskedAboutReachesTheInbox() {
        browser.click("#pages [data-page=lists]");
        browser.type("#allow-list [name=why]", "Voicemail");
        browser.enter("#allow-list [name=number]", "+47 555 000 000");
        browser.awaitText("#allow-list li", "+" + OUTSIDER, "Voicemail", "kari");
        // A ring stands out only against other traffic.
        send(LongStream.range(34_100_000_000L, 34_100_000_000L + 2 * ORDINARY_CALLS));
        send(LongStream.of(OUTSIDER, LAST, OUTSIDER, LAST_BUT_ONE, LAST, OUTSIDER + 1));
        send(CORE);
        send(RING);
        browser.awaitTitle("(1) Tercet");

        browser.click("#to-inbox");
        browser.awaitText("#alerts .row", "Ring of 9");
        browser.awaitExactly("#alert h1", "Ring of 9");
        browser.awaitCount("#picture .pair", RING.edges());
        assertThat(browser.address()).startsWith(node + "/#alert=");
        alert = browser.address().substring((node + "/#alert=").length());
    }

    private void anAlertIsNotTakenFromAColleagueUnawares() {
        browser.awaitCount("#take:enabled", 1);
        // One script does both, so that the page cannot learn in between that Nils was first.
        browser.run("""
                const request = new XMLHttpRequest();
                request.open('PATCH', `/v1/alerts/${arguments[0]}`, false);
                request.setRequestHeader('Authorization', `Bearer ${arguments[1]}`);
                request.setRequestHeader('Content-Type', 'application/json');
                request.send(JSON.stringify({state: 'open', owner: 'nils'}));
                document.querySelector('#take').click();
                """, alert, nils);
        browser.awaitText("#toast", "Not saved", "nils");
        browser.click("#folders .team");
        browser.awaitText("#alerts h3", "nils", "1 alert");
        browser.awaitText("#alert .title", "In progress", "nils");

        browser.click("#take-over");
        browser.awaitText("#alerts h3", "kari");
        browser.click("#release");
        browser.awaitText("#alerts", "Nobody has an alert");
        browser.click("#take");
        browser.awaitText("#alert .title", "In progress", "kari");
        browser.click("#folders .mine");
        browser.awaitText("#alerts .row", "Ring of 9", "kari");
    }

    private void theRingIsSeenForming() {
        browser.awaitText("#readout", "36 links · 84 triangles");
        browser.type("#moment", Keys.ARROW_LEFT);
        browser.awaitText("#readout", "10 links · 10 triangles");
        browser.awaitCount("#picture .pair:not(.later)", CORE.edges());
        browser.awaitCount("#picture .member:not(.later)", CORE.size());
        browser.type("#moment", Keys.HOME);
        browser.awaitCount("#picture .pair:not(.later)", 0);
        browser.click("#play");
        browser.awaitCount("#picture .pair:not(.later)", RING.edges());
    }

    private void membersExpandToTheContactThatTheyShare() {
        browser.awaitText("#expand-" + LAST, "8 in the ring · 10 contacts");
        browser.click("#expand-" + LAST);
        browser.awaitText("#members .outside", "2 contacts outside the ring", "+" + OUTSIDER, "+" + (OUTSIDER + 1));
        browser.click("#expand-" + LAST_BUT_ONE);
        browser.awaitExactly("#picture .contact.shared", "+" + OUTSIDER);
        browser.awaitCount("#picture .contact", 2);
        browser.awaitCount("#picture .pair", RING.edges());

        browser.type("#note", NOTE);
        browser.click("#members .outside .shared");
        browser.awaitExactly("#detail h1", "+" + OUTSIDER);
        browser.awaitText("#detail .below", "+" + LAST, "+" + LAST_BUT_ONE);
    }

    private void numbersAreWatchedAndAllowed() {
        browser.awaitCount("#detail .toggle.allow[aria-pressed=true]", 1);
        // An allowed number cannot be watched too.
        browser.enter("#number", "+" + (OUTSIDER + 1));
        browser.awaitExactly("#detail h1", "+" + (OUTSIDER + 1));
        browser.click("#detail .toggle.watch");
        browser.awaitCount("#detail .toggle.watch[aria-pressed=true]", 1);
        browser.click("#to-inbox");
        browser.awaitText("#expand-" + LAST, "10 contacts");
        browser.click("#members .toggle.watch[value='" + LAST + "']");
        browser.awaitText("#alerts .row", "Watched");

        browser.click("#pages [data-page=lists]");
        browser.awaitText("#watch-list", "+" + (OUTSIDER + 1), "+" + LAST, "kari");
        browser.click("#watch-list [aria-label='Remove +" + (OUTSIDER + 1) + "']");
        browser.awaitCount("#watch-list .number", 1);
        browser.click("#to-inbox");
    }

    private void notesAndTheVerdictAreKept() {
        // This note was typed before the detour through other pages.
        browser.click("#add-note");
        browser.awaitText("#notes li:not(.event)", "kari", NOTE);
        browser.click("#benign");
        browser.awaitText("#alert .title", "Benign");
        browser.click("#reopen");
        browser.awaitText("#alert .title", "In progress");
        browser.type("#note", "The shop is gone.");
        browser.click("#fraud");
        browser.awaitText("#notes", "kari: Marked as benign", "The shop is gone.", "kari: Marked as fraud");
        browser.awaitText("#alerts", "You have no alerts");
        browser.type("#period", "Last hour");
        browser.click("#folders .fraud");
        browser.awaitText("#alerts .row", "Ring of 9", "kari");
    }

    private void theEvidenceIsExported() throws IOException {
        browser.click("#save-pairs");
        List<String> csv = browser.awaitDownload("alert-" + alert + ".csv");
        assertThat(csv.getFirst()).isEqualTo("alert,a,b,first_received,state,exported_by,exported,first_call");
        List<String[]> rows = csv.stream().skip(1).map(line -> line.split(",")).toList();
        assertThat(rows.stream().map(row -> Set.of(row[1], row[2])))
                .containsExactlyInAnyOrderElementsOf(RING.lines().stream()
                        .map(line -> Set.of(line.split(",")))
                        .toList());
        assertThat(rows.stream().map(row -> Instant.parse(row[3])).distinct())
                .hasSize(2)
                .isSorted();

        browser.click("#save-report");
        assertThat(String.join("\n", browser.awaitDownload("alert-" + alert + ".html")))
                .contains(
                        "<svg",
                        "+" + LAST,
                        "Marked as fraud",
                        "by kari",
                        "&lt;script&gt;",
                        "not the likelihood of fraud")
                .doesNotContain("<script", kari, node);
    }

    private void aPhoneShowsTheListAndThenTheAlert() {
        browser.resize(390, 800);
        browser.click("#alert .back");
        browser.awaitExactly("#alert", "");
        browser.click("#alerts .row");
        browser.awaitExactly("#alert h1", "Ring of 9");
        browser.awaitExactly("#queue", "");
        browser.click("#picture .member .place");
        browser.awaitText("#members .outside", "0 contacts outside the ring");
        for (String page : List.of("explore", "watch", "lists", "operations", "inbox")) {
            browser.click("#pages [data-page=" + page + "]");
            browser.awaitCount("#" + page + ":not([hidden])", 1);
            assertThat(browser.run("return [...document.querySelectorAll('html, main')]"
                            + ".some(box => box.scrollWidth > box.clientWidth)"))
                    .as("%s scrolls sideways", page)
                    .isEqualTo(false);
        }
        browser.resize(1500, 900);
    }

    private void theRingIsCountedListedAndDrawn() {
        browser.open(node + "/#page=explore&window=600");
        browser.awaitExactly("#triangles", "" + (RING.triangles() + 1));
        browser.awaitText("#rings", "and 8 more", "" + RING.triangles());
        browser.awaitCount("#surges tbody tr", RING.size() + 1);
        browser.click("#rings td a");
        browser.awaitExactly("#detail h1", "Ring of 9");
        browser.awaitCount("#detail .edge", RING.edges());
        assertThat(browser.address()).contains("ring=");
    }

    private void aSearchDrawsTheNumbersTriangles() {
        browser.enter("#number", "99");
        browser.awaitText("#detail", "No call to or from this number");

        browser.enter("#number", "+47 000 000 000");
        browser.awaitExactly("#detail h1", "+" + RING.member(0));
        browser.awaitCount("#detail .faces path", RING.trianglesOfMember());
        browser.awaitCount("#detail .history canvas", 1);
    }

    private void aPinnedLinkShowsThePastAndExportsIt() throws IOException {
        browser.click("#pin");
        browser.awaitText("#pinned", "Held at");
        String link = browser.address();
        String at = link.substring(link.indexOf("at=") + "at=".length());
        browser.click("#pin");
        send(GROWN);
        browser.awaitExactly("#triangles", "2,025");

        browser.open(link);
        browser.awaitExactly("#triangles", "" + (RING.triangles() + 1));
        browser.awaitCount("#detail .faces path", RING.trianglesOfMember());
        browser.awaitCount("#surges tbody tr", RING.size() + 1);
        browser.click("#surges button");
        String moments = "," + IN_FILES.format(Instant.ofEpochMilli(Long.parseLong(at) - 600_000)) + ","
                + IN_FILES.format(Instant.ofEpochMilli(Long.parseLong(at))) + ",,left out";
        List<String> csv = browser.awaitDownload("surges-" + at + ".csv");
        assertThat(csv.getFirst()).isEqualTo("subscriber,closed,since,exact_at,prefix,hubs");
        List<String> rows = new ArrayList<>(List.of(OUTSIDER + ",1" + moments));
        for (int i = 0; i < RING.size(); i++) {
            rows.add(RING.member(i) + "," + (RING.trianglesOfMember() + (i < 7 ? 0 : 1)) + moments);
        }
        assertThat(csv.stream().skip(1)).containsExactlyInAnyOrderElementsOf(rows);
    }

    private void aBusyNumberIsDrawnInPages() {
        browser.click("#pin");
        browser.awaitText("#detail .caption", "triangles 1 to 200 of 253");
        browser.click("#detail .caption button:last-child");
        browser.awaitText("#detail .caption", "triangles 201 to 253 of 253");
        browser.awaitCount("#detail .faces path", 53);
    }

    private void aCutFreezesTheWatermarkAndAnswersTurnLocal() {
        cluster.cut("virginia");
        browser.awaitText("#alarm", "Counting is frozen", "virginia");
        browser.awaitTitle("FROZEN");
        browser.click("#pages [data-page=operations]");
        browser.awaitText("#map .site.down", "virginia");
        browser.awaitText("#health", "Counting has stopped");
        browser.awaitCount("#nodes .dot.down", 2);

        cluster.cut("oslo");
        browser.awaitText("#local", "Local answers");
        browser.open(node + "/#page=explore");
        browser.awaitExactly("#triangles", "2,025");

        cluster.heal();
        browser.awaitExactly("#alarm", "");
        browser.awaitExactly("#local", "");
    }

    private void aDeadNodeIsCalledOut() {
        cluster.kill("oslo-1");
        browser.awaitText("#alarm", "Nothing here is current");
    }

    /** The link needs nothing from the node that made it, and nothing from the graph's short past. */
    private void theAlertsLinkWorksForAColleagueAtAnotherSite() {
        String link = cluster.describe().node("madrid-2").url() + "/#alert=" + alert;
        browser.open(link + "&token=" + nils);
        browser.awaitText("#notes", NOTE, "Marked as fraud");
        browser.awaitExactly("#me", "nils");
        assertThat(browser.address()).isEqualTo(link);
        browser.click("#sign-out");
        browser.awaitText("#sign-in", "Paste your token");
        assertThat(browser.errors()).isEmpty();
    }

    private void send(Clique clique) {
        send(clique.lines().stream().flatMap(line -> Stream.of(line.split(","))).mapToLong(Long::parseLong));
    }

    /** Returns once it is counted, so that the next batch has a later stamp. */
    private void send(LongStream ends) {
        TercetClient client = cluster.client().withPatience(Duration.ofMinutes(1));
        client.count(Moment.atLeast(client.save("console-test", sequence++, Edges.wrap(ends.toArray()))
                .stamp()));
    }

    private static long minWatermark(URI request) {
        return Long.parseLong(request.getQuery().replaceFirst(".*min_watermark=(\\d+).*", "$1"));
    }
}
