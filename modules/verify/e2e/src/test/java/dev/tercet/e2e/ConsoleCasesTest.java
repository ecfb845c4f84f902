package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Role;
import dev.tercet.client.TercetClient;
import dev.tercet.http.TokenIssuer;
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
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** An analyst clears a long inbox from the keyboard, and follows a number. */
@EnabledIf(value = "dev.tercet.e2e.Browser#isInstalled", disabledReason = "chromium or chromedriver is not on the PATH")
class ConsoleCasesTest {
    private static final int RINGS = 500;
    private static final long FIRST = 4_790_000_000L;

    @TempDir
    Path folder;

    private Browser browser;
    private TercetClient client;
    private String node;

    @Test
    void casesAreFoundAndWorked() throws IOException {
        try (LocalCluster cluster = LocalCluster.up(
                        folder.resolve("cluster"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(1));
                Browser opened = new Browser(folder)) {
            browser = opened;
            client = cluster.client().withPatience(Duration.ofMinutes(1));
            node = cluster.describe().node("oslo-1").url();
            // The list grows to keep the open alert in view, so it is opened again once all have come.
            raiseAndSignIn(cluster, browser, RINGS);
            browser.open(node + "/#order=newest");
            browser.awaitText("#alerts .more", "100 of " + RINGS);

            aVerdictByKeyLeadsToTheNextRow();
            severalAreClosedOrGivenAwayAtOnce();
            aReopenedAlertAndItsMembersShowTheVerdict();
            aNumberIsFollowedLiveAndByDate();
            aGroupIsSeenOnAPastDayAndBecomesACase();
            aWatchListIsLoadedFromAFile();
            browser.click("#pages [data-page=operations]");
            browser.awaitCount("#health dd", 6);
            browser.awaitText("#health dl", "No trend seen");
            assertThat(browser.errors()).isEmpty();
        }
    }

    /** Returns once Kari's inbox has so many alerts, each of a ring of eight. */
    static void raiseAndSignIn(LocalCluster cluster, Browser browser, int alerts) throws IOException {
        TercetClient client = cluster.client().withPatience(Duration.ofMinutes(1));
        client.forBackfill()
                .save(
                        null,
                        0,
                        Edges.wrap(LongStream.range(34_100_000_000L, 34_101_000_000L)
                                .toArray()));
        Edges rings = new Edges(0);
        LongStream.range(0, alerts).forEach(ring -> rings.addAll(clique(FIRST + 100 * ring, 8)));
        client.save(null, 0, rings);
        browser.open(cluster.describe().node("oslo-1").url() + "/#order=newest&token="
                + TokenIssuer.load(cluster.directory().resolve("secrets"))
                        .issue("kari", Role.ANALYST)
                        .token());
        browser.awaitText("#folders .new", Integer.toString(alerts));
    }

    private void aVerdictByKeyLeadsToTheNextRow() {
        String before = idInRow(19);
        String judged = idInRow(20);
        String next = idInRow(21);
        browser.click("#alerts .row:nth-of-type(20)");
        judge(judged, "b");
        browser.awaitText("#alert .title", "Alert " + next + " ");
        browser.awaitText("#alerts .more", "of " + (RINGS - 1));
        browser.open(browser.address());
        browser.awaitCount("#alerts .row[aria-current=true]:nth-of-type(20)", 1);
        assertThat(browser.value("#order")).isEqualTo("newest");

        browser.click("#benign");
        browser.awaitText("#alerts .more", "of " + (RINGS - 2));
        browser.type("body", "k");
        browser.awaitText("#alert .title", "Alert " + before + " ");
    }

    private void severalAreClosedOrGivenAwayAtOnce() {
        browser.type("body", "x");
        browser.click("#alerts .row:nth-of-type(1) .tick");
        browser.click("#alerts .row:nth-of-type(3) .tick");
        browser.awaitText("#chosen", "3 ticked");
        client.editAlert(idInRow(3), new Alerts.Edit(Alerts.State.OPEN, "anna", null, null));
        browser.type("body", "b");
        browser.click("dialog .yes");
        browser.awaitText("#toast", "2 alerts changed", "anna");
        browser.type("body", Keys.ESCAPE);

        browser.awaitText("#alerts .more", "of " + (RINGS - 5));
        String given = idInRow(50);
        browser.enter("#find", "+" + client.alert(given).alert().members().getLast());
        browser.awaitCount("#alerts .row", 1);
        browser.type("body", "Xg" + Keys.ENTER);
        browser.enter("#colleague", "nils");
        browser.awaitText("#toast", "1 alert changed");
        assertThat(client.alert(given).alert().owner()).isEqualTo("nils");
    }

    private void aReopenedAlertAndItsMembersShowTheVerdict() {
        browser.open(node + "/#order=largest");
        String id = idInRow(1);
        long member = client.alert(id).alert().members().getFirst();
        judge(id, "f");
        browser.awaitText("#folders .fraud", "1");
        browser.enter("#number", "+" + member);
        browser.awaitText("#detail .cases", "Fraud", "#" + id + ", ring of 8", "kari");

        client.save(null, 0, clique(member, 12));
        browser.click("#detail .cases a");
        browser.awaitText("#alerts .row", "Ring of 12", "Was fraud");
        browser.awaitText("#alert .earlier", "kari marked 8 of these numbers as fraud");
    }

    private void aNumberIsFollowedLiveAndByDate() {
        long number = FIRST - 100;
        browser.click("#to-watch");
        browser.enter("#followed", "+" + number);
        browser.awaitText("#watched tbody", "+" + number);
        Instant then = Instant.now().minus(Duration.ofDays(5));
        client.save(null, 0, clique(number, 4), then.toEpochMilli(), _ -> {}, TercetClient.Splitting.NEVER);
        browser.awaitText("#watched .gain", "+3");

        browser.click("#watched .number");
        browser.click("#by-date");
        browser.awaitText(
                "#detail .days summary",
                DateTimeFormatter.ofPattern("EEEE d MMMM", Locale.UK).format(then.atOffset(ZoneOffset.UTC)),
                "3 contacts · 3 triangles");
        browser.awaitCount("#curve canvas", 1);
    }

    private void aGroupIsSeenOnAPastDayAndBecomesACase() {
        long number = FIRST - 100;
        browser.enter("#number", "+" + number + ", +" + (number + 1) + ", +" + (number + 2));
        browser.awaitCount("#detail .edge", 3);
        browser.awaitText("#near-table tbody", "+" + (number + 3));
        browser.type("#day", Keys.HOME);
        browser.awaitCount("#detail .edge", 0);

        browser.click("#open-case");
        browser.click("dialog .yes");
        browser.awaitText("#alert .title", "Case of 3", "In progress");
        browser.awaitCount("#picture .pair", 3);
    }

    private void aWatchListIsLoadedFromAFile() throws IOException {
        Path file =
                Files.writeString(folder.resolve("known.csv"), "msisdn;reason\n+47 912 34 567;a box\n4791234568;\n");
        browser.click("#pages [data-page=lists]");
        browser.run("document.querySelector('#watch-list [type=file]').hidden = false");
        browser.type("#watch-list [type=file]", file.toString());
        browser.click("dialog .yes");
        browser.awaitText("#watch-list .rows", "+4791234567", "a box", "+4791234568");
    }

    private void judge(String id, String key) {
        browser.awaitText("#alert .title", "Alert " + id + " ");
        browser.awaitCount("#fraud:enabled", 1);
        browser.type("body", key + Keys.ENTER);
    }

    private String idInRow(int row) {
        String numbers = "#alerts .row:nth-of-type(" + row + ") .numbers";
        browser.awaitCount(numbers, 1);
        return (String)
                browser.run("return document.querySelector(arguments[0]).textContent.match(/[0-9]+/)[0]", numbers);
    }

    private static Edges clique(long first, int size) {
        return Edges.wrap(ConsoleSafetyTest.clique(first, size).toArray());
    }
}
