package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console saves only what was meant, and each of its words is true of the figures beside it. */
@EnabledIf(value = "dev.tercet.e2e.Browser#isInstalled", disabledReason = "chromium or chromedriver is not on the PATH")
class ConsoleWordsTest {
    private static final long OLD = 4_791_230_001L;
    private static final String GROUP = "/#group=" + OLD + "," + (OLD + 1) + "," + (OLD + 2);

    private final Instant then = Instant.now().minus(Duration.ofDays(20)).truncatedTo(ChronoUnit.DAYS);

    @TempDir
    Path folder;

    private Browser browser;
    private TercetClient client;
    private String node;

    @Test
    void nothingFalseIsSavedOrShown() throws IOException {
        try (LocalCluster cluster = LocalCluster.up(
                        folder.resolve("cluster"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(1));
                Browser opened = new Browser(folder)) {
            browser = opened;
            client = cluster.client().withPatience(Duration.ofMinutes(1));
            node = cluster.describe().node("oslo-1").url();
            ConsoleCasesTest.raiseAndSignIn(cluster, browser, 1);
            Edges history = Edges.wrap(ConsoleSafetyTest.clique(OLD, 12).toArray());
            long stamp = client.forBackfill()
                    .save(null, 0, history, then.toEpochMilli(), _ -> {}, TercetClient.Splitting.NEVER)
                    .stamp();
            var _ = client.count(Moment.atLeast(stamp));

            aCaseWhoseReplyWasLostIsNotOpenedAgainAfterAReload();
            itsTimelineAndItsReportKeepToWhatIsKnown();
            aGroupOnAPastDayHasOnlyThatDaysFigures();
            surgesOverDaysSayThatTheyGoByArrival();
            aListsFileIsShownFirstAndAddedWholeOrNotAtAll();
            aLateSearchAndAMissingNodeAreNamed();
        }
    }

    private void aCaseWhoseReplyWasLostIsNotOpenedAgainAfterAReload() {
        browser.open(node + GROUP);
        browser.intercept("if (request.method === 'POST') throw await real(url, request)");
        openCase();
        browser.awaitText("#toast", "may or may not be saved");

        browser.open(node + GROUP);
        browser.awaitText("#detail .cases", "in 1 case", "kari");
        // The key alone must do, since the search for the case may fail.
        browser.intercept("if (url.startsWith('/v1/alerts?number')) throw new Error()");
        openCase();
        browser.awaitText("#alert .title", "Case of 3");

        browser.open(node + GROUP);
        openCase();
        browser.awaitText("#toast", "no other was opened");
        browser.awaitText("#folders .team", "1");
        browser.awaitCount("#alerts .row", 1);
    }

    private void itsTimelineAndItsReportKeepToWhatIsKnown() throws IOException {
        String day = DateTimeFormatter.ofPattern("d MMM", Locale.US).format(then.atOffset(ZoneOffset.UTC));
        browser.awaitText(".timeline .ends", "before " + day);
        assertThat(browser.text(".timeline")).contains(day + " UTC").doesNotContain(":");
        browser.click("#save-report");
        assertThat(String.join("", browser.awaitDownload("alert-" + openAlert() + ".html")))
                .contains("when it was opened", "Links in the case")
                .doesNotContain("Score", "Ring", " ring");

        String empty =
                client.openCase(List.of(OLD - 10, OLD - 11), null).alert().id();
        browser.open(node + "/#alert=" + empty);
        browser.click("#save-pairs");
        assertThat(browser.awaitDownload("alert-" + empty + ".csv"))
                .singleElement()
                .asString()
                .startsWith("alert,a,b");
    }

    private void aGroupOnAPastDayHasOnlyThatDaysFigures() {
        browser.open(node + GROUP);
        browser.awaitText("#detail .below", "55");
        browser.awaitCount("#detail .edge", 3);
        browser.intercept("if (url.includes('on=')) await new Promise(resolve => (window.answer = resolve))");
        browser.type("#day", Keys.HOME);
        browser.awaitCount("#detail .caption button:disabled", 1);
        assertThat(browser.text("#detail")).doesNotContain("Triangles among them", "TRIANGLES");
        browser.run("window.answer()");
        browser.awaitText("#members-then tbody", "+" + OLD + "\n0");
        assertThat(browser.text("#detail .below")).doesNotContain("55");
        browser.click("#windows a:nth-child(3)");
        browser.awaitText("#windows [aria-current=true]", "5 min");
        browser.awaitText("#members-then tbody", "+" + OLD + "\n0");
    }

    private void surgesOverDaysSayThatTheyGoByArrival() throws IOException {
        browser.open(node + "/#page=explore&window=86400");
        browser.awaitText("#surges", "Triangles received", "55 of them are such history");
        assertThat(browser.text("#surges").toLowerCase(Locale.ROOT)).doesNotContain("closed");
        browser.enter("#prefix", "047");
        browser.awaitRefusal("#prefix", "country code");
        browser.enter("#prefix", "+47 912");
        browser.awaitCount("#surges tbody tr", 12);
        browser.click("#hubs");
        browser.click("#pin");
        browser.awaitText("#pinned", "Held at");

        String address = browser.address();
        browser.open(address);
        browser.awaitCount("#hubs:checked", 1);
        browser.awaitCount("#surges tbody tr", 12);
        browser.click("#surges .head button");
        List<String> csv = browser.awaitDownload("surges-" + address.replaceFirst(".*\\bat=(\\d+).*", "$1") + ".csv");
        assertThat(csv.getFirst()).isEqualTo("subscriber,received,since,exact_at,prefix,hubs");
        assertThat(csv.getLast()).endsWith(",47912,included");
    }

    private void aListsFileIsShownFirstAndAddedWholeOrNotAtAll() throws IOException {
        browser.open(node + "/#page=lists");
        choose("Number,MSISDN,Reason\n1,+4794100051,a box\n");
        browser.awaitText("#toast", "Nothing was added", "line 1", "several columns");
        choose("number\n+4794100051\n94100052\n");
        browser.awaitText("#toast", "Nothing was added", "line 3");
        assertThat(client.listed(Alerts.ListName.WATCH).numbers()).isEmpty();

        choose("sep=;\nPhone No.;Reason;Threshold\n+52 1 55 1234 5678;a box;3\n");
        browser.awaitText("dialog", "1 number", "+525512345678");
        browser.click("dialog .yes");
        browser.awaitText("#watch-list .rows", "+525512345678", "a box", "3 an hour");
        choose("number,reason\n+525512345678,a bank\n");
        browser.awaitText("dialog", "replaces your earlier reason for +525512345678");
        browser.click("dialog .no");
    }

    /** The page is given a changed status, since it takes minutes of overload to get there. */
    private void aLateSearchAndAMissingNodeAreNamed() {
        browser.open(node + "/#page=operations");
        browser.intercept("""
                if (url.startsWith('/v1/status')) {
                  const status = {...await (await real(url, request)).json(), state: window.isLate ? 'lagging' : 'fresh', shortages: []};
                  status.scanned_through = status.watermark - 390_000;
                  status.headroom = {};
                  status.nodes.find(node => node.name === 'madrid-1').up = !window.isLate;
                  return Response.json(status);
                }""");
        browser.awaitText("#alarm", "The search for rings is 6 min behind");
        browser.awaitText("#state", "LAGGING");
        browser.awaitText("#health", "The search for rings", "Not known until more records come");
        browser.run("window.isLate = true");
        browser.awaitText("#health .headline", "madrid-1 is down");
        assertThat(browser.text("#health")).contains("Counting is behind").doesNotContain("send less");
    }

    private void openCase() {
        browser.click("#open-case");
        browser.click("dialog .yes");
    }

    private String openAlert() {
        return browser.address().replaceFirst(".*alert=(\\d+).*", "$1");
    }

    private void choose(String text) throws IOException {
        browser.run("document.querySelector('#watch-list [type=file]').hidden = false");
        browser.type(
                "#watch-list [type=file]",
                Files.writeString(Files.createTempFile(folder, "known", ".csv"), text)
                        .toString());
    }
}
