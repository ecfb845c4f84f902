package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.client.TercetClient;
import dev.tercet.http.TokenIssuer;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** The console loses and misstates nothing. The steps share a cluster and a browser, since those are slow to start. */
@EnabledIf(value = "dev.tercet.e2e.Browser#isInstalled", disabledReason = "chromium or chromedriver is not on the PATH")
class ConsoleSafetyTest {
    private static final long FIRST_RING = 4_790_000_000L;
    private static final long SECOND_RING = 4_790_000_100L;
    private static final long SUBSCRIBER = 4_791_234_567L;
    private static final long SWITCHBOARD = 4_722_334_455L;
    private static final long HUB = 4_792_000_000L;
    /** Each knows the next, so that the hub's contacts and its triangles both take two of the largest pages. */
    private static final int HUB_CONTACTS = 1_200;

    @TempDir
    Path folder;

    private Browser browser;
    private TercetClient client;
    private TokenIssuer issuer;
    private String node;
    private String kari;
    private String nils;
    private String alert;
    private long sequence;

    @Test
    void nothingIsLostOrMisstated() throws IOException {
        try (LocalCluster cluster = LocalCluster.up(
                        folder.resolve("cluster"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(1));
                Browser opened = new Browser(folder)) {
            browser = opened;
            client = cluster.client().withPatience(Duration.ofMinutes(1));
            node = cluster.describe().node("oslo-1").url();
            issuer = TokenIssuer.load(cluster.directory().resolve("secrets"));
            kari = issuer.issue("kari", Role.ANALYST).token();
            nils = issuer.issue("nils", Role.ANALYST).token();
            raiseTwoAlerts();

            aDoubleClickIsOneClick();
            aLongNoteIsRefusedWhole();
            aDraftOutlastsAReloadAndTheToken();
            whatWasTrueOfTheRingIsDated();
            aLongFolderSaysSoAndLeadsToTheRest();
            aColleaguesReasonStays();
            aMissingCountryCodeIsAskedAbout();
            aPastedNumberIsFound();
            aSnapshotSaysThatItIsOne();
            anExportHasEveryRowOrSaysThatItHasNot();
            aListThatCannotBeRefreshedSaysSinceWhen();
            signingOutAsksBeforeItDeletesADraft();
            assertThat(browser.errors()).isEmpty();
        }
    }

    private void raiseTwoAlerts() {
        // A ring stands out only against other traffic.
        send(LongStream.range(34_100_000_000L, 34_100_200_000L));
        send(LongStream.concat(clique(FIRST_RING, 12), clique(SECOND_RING, 9)));
        browser.open(node + "/");
        browser.enter("#token", kari);
        browser.awaitCount("#alerts .row", 2);
        browser.awaitExactly("#alert h1", "Ring of 12");
        alert = browser.address();
    }

    /** Each second click comes when the page has become ready for it, so the one after it shows that it did nothing. */
    private void aDoubleClickIsOneClick() {
        browser.open(alert);
        browser.doubleClick("#take", () -> browser.awaitCount("#release:enabled", 1));
        browser.doubleClick("#fraud", () -> browser.awaitCount("#reopen:enabled", 1));
        browser.doubleClick("#next", () -> browser.awaitCount("#benign:enabled", 1));
        browser.click("#take");
        browser.awaitText("#alert .title", "Ring of 9", "In progress");
        assertThat(browser.text("#notes")).doesNotContain("benign");
        browser.open(alert);
        browser.awaitText("#notes", "Marked as fraud");
        browser.awaitCount("#notes .event", 2);

        browser.doubleClick("#members .watch", () -> browser.awaitCount("#members .watch[aria-pressed=true]", 1));
        browser.doubleClick("#members .expand", () -> browser.awaitCount("#members .outside", 1));
        browser.awaitText("#members .outside", "0 contacts");
        assertThat(client.listed(Alerts.ListName.WATCH).numbers()).hasSize(1);

        // A button that has only just come under the pointer takes no click either.
        browser.run("""
                new MutationObserver(() => (window.first ??= document.querySelector('#release')?.disabled))
                    .observe(document.body, {subtree: true, childList: true});""");
        browser.click("#reopen");
        browser.awaitCount("#release:enabled", 1);
        assertThat(browser.run("return window.first")).isEqualTo(true);
    }

    private void aLongNoteIsRefusedWhole() {
        browser.open(alert);
        browser.paste("#note", "x".repeat(2_504) + "END");
        browser.awaitText("#notes", "2,507 characters", "2,000");
        browser.click("#benign");
        browser.awaitText("#toast", "Nothing is saved");
        assertThat(browser.value("#note")).hasSize(2_507);
        browser.enter("#note", "y");
        browser.click("#add-note");
        browser.awaitExactly("#notes li:not(.event) p", "y");
        browser.awaitText("#alert .title", "In progress");

        browser.open(node + "/#page=lists");
        browser.paste("#allow-list [name=why]", "x".repeat(201));
        browser.enter("#allow-list [name=number]", "+" + SWITCHBOARD);
        browser.awaitRefusal("#allow-list [name=why]", "201 characters");
    }

    private void aDraftOutlastsAReloadAndTheToken() {
        browser.open(alert);
        browser.type("#note", "Half a thought");
        browser.open(alert);
        assertThat(browser.value("#note")).isEqualTo("Half a thought");

        browser.run(
                "localStorage.setItem('token', arguments[0]); document.querySelector('#add-note').click()",
                issuer.issue("kari", Role.ANALYST, Instant.ofEpochSecond(1_000), null)
                        .token());
        browser.awaitText("#sign-in-problem", "expired", "may not be saved", "is kept");
        browser.enter("#token", nils);
        assertThat(browser.value("#note")).isEmpty();
        browser.click("#sign-out");
        browser.enter("#token", kari);
        browser.click("#add-note");
        browser.awaitText("#notes ol", "Half a thought");
        browser.open(alert);
        assertThat(browser.value("#note")).isEmpty();
    }

    private void whatWasTrueOfTheRingIsDated() throws IOException {
        browser.open(alert);
        browser.click("#expand-" + FIRST_RING);
        browser.awaitText("#members .outside", "0 contacts outside the ring at", "UTC");
        send(LongStream.of(FIRST_RING, 4_793_000_001L, FIRST_RING, 4_793_000_002L));
        browser.awaitText("#members .outside", "2 contacts outside the ring");
        browser.awaitText("#expand-" + FIRST_RING, "13 contacts");
        String reason = browser.text("#alert .reason");
        assertThat(reason).matches("As found on \\d+ \\w+ \\d{4}, [\\d:]+ UTC: 12 numbers .*");
        browser.click("#save-report");
        assertThat(String.join("\n", browser.awaitDownload("alert-" + alert.replaceFirst(".*=", "") + ".html")))
                .contains(reason);
    }

    /** The page is given a made-up listing, since the scans would take long to raise so many. */
    private void aLongFolderSaysSoAndLeadsToTheRest() {
        browser.open(node + "/#folder=benign");
        browser.run("""
                const real = fetch;
                window.fetch = async (url, request) => {
                  if (!url.startsWith('/v1/alerts?')) return real(url, request);
                  const from = Number(new URL(url, location).searchParams.get('cursor'));
                  const alerts = d3.range(from, Math.min(230, from + 100))
                      .map(i => ({id: `${1000 + i}`, members: [1, 2, 3], score: 9, formed: 0, owner: 'nils', watched: []}));
                  return Response.json({alerts, next: from < 200 ? `${from + 100}` : null, counts: {open: 230}});
                };""");
        browser.click("#folders .team");
        browser.awaitText("#alerts", "at least 100 alerts", "These are the 100");
        browser.click("#alerts .row:nth-of-type(99)");
        browser.awaitCount("#alerts .row[aria-current=true]:nth-of-type(99)", 1);
        browser.type("body", "j");
        browser.awaitCount("#alerts .row", 200);
        browser.type("body", "j");
        browser.awaitCount("#alerts .row[aria-current=true]:nth-of-type(101)", 1);
        browser.click("#alerts .more button");
        browser.awaitCount("#alerts .row", 230);
        assertThat(browser.text("#alerts h3")).contains("230 alerts").doesNotContain("at least");
    }

    private void aColleaguesReasonStays() {
        browser.open(node + "/#page=lists&token=" + nils);
        allow("+" + SWITCHBOARD, "The hospital");
        browser.awaitText("#allow-list li", "nils", "The hospital");
        browser.open(node + "/#page=lists&token=" + kari);
        allow("+" + SWITCHBOARD, "");
        browser.awaitText("#toast", "Already listed", "nils", "The hospital");
        allow("+" + SWITCHBOARD, "Their main line");
        browser.awaitText("#allow-list li", "nils", "The hospital", "kari: Their main line");

        browser.open(node + "/#number=" + SWITCHBOARD);
        browser.click("#detail .allow[aria-pressed=true]");
        browser.awaitText("dialog", "nils", "The hospital");
        browser.click("dialog .no");
        browser.click("#detail .watch");
        browser.awaitText("#toast", "Not saved", "is on the allow-list");
        assertThat(client.listed(Alerts.ListName.ALLOW).numbers()).hasSize(1);
        browser.click("#detail .allow");
        browser.awaitText("dialog", "The hospital");
        browser.run("""
                const headers = {Authorization: `Bearer ${arguments[1]}`};
                return fetch(`/v1/lists/allow/${arguments[0]}`, {method: 'PUT', headers, body: '{"note": "Meanwhile"}'})
                    .then(response => response.status);""", SWITCHBOARD, nils);
        browser.click("dialog .yes");
        browser.awaitText("dialog", "nils: Meanwhile");
        browser.click("dialog .yes");
        browser.awaitCount("#detail .allow[aria-pressed=false]", 1);
    }

    private void aMissingCountryCodeIsAskedAbout() {
        browser.open(node + "/#page=lists");
        allow("22 33 44 55", "");
        browser.awaitText("dialog", "country code", "+22334455");
        browser.click("dialog .no");
        allow("+47 22 33 44 55", "");
        browser.awaitText("#allow-list li", "+" + SWITCHBOARD);
        assertThat(client.listed(Alerts.ListName.ALLOW).numbers()).hasSize(1);
    }

    private void aPastedNumberIsFound() {
        for (String pasted : List.of("+47 (0)912 34 567", "\u202a+47\u2013912\u201134\u00a0567\u202c")) {
            browser.open(node + "/#page=lists");
            browser.paste("#number", pasted);
            browser.type("#number", Keys.ENTER);
            browser.awaitExactly("#detail h1", "+" + SUBSCRIBER);
        }
        browser.enter("#number", "4.79123E+09");
        browser.awaitRefusal("#number", "no letters");

        // An id that is in the graph is not corrected into somebody else's number.
        send(LongStream.of(4_402_079_460_958L, SWITCHBOARD));
        browser.enter("#number", "+4402079460958");
        browser.awaitExactly("#detail h1", "+4402079460958");
    }

    private void aSnapshotSaysThatItIsOne() {
        browser.open(node + "/#number=" + SUBSCRIBER);
        browser.awaitText("#detail", "does not follow new calls", "No call to or from");
        send(clique(SUBSCRIBER, 3));
        browser.awaitText("#detail", "out of date", "1 triangle and 2 contacts");
        browser.enter("#number", "+" + SUBSCRIBER);
        browser.awaitCount("#detail .faces path", 1);
    }

    private void anExportHasEveryRowOrSaysThatItHasNot() throws IOException {
        long at = send(IntStream.rangeClosed(1, HUB_CONTACTS)
                .mapToLong(i -> HUB + i)
                .flatMap(contact -> LongStream.of(HUB, contact, contact, contact + 1)));
        send(LongStream.of(HUB, SUBSCRIBER));
        browser.open(node + "/#number=" + HUB + "&at=" + at);
        browser.awaitText("#detail .below", "1,000 of 1,200", "200 of 1,199");
        browser.click("#detail .caption button:last-child");
        browser.awaitText("#detail .caption", "triangles 201 to 400");
        browser.click("#detail .list:nth-child(2) .head button");
        assertThat(browser.awaitDownload("contacts-" + HUB + "-" + at + ".csv"))
                .doesNotHaveDuplicates()
                .hasSize(1 + HUB_CONTACTS);
        browser.click("#detail .list:nth-child(3) .head button");
        assertThat(browser.awaitDownload("triangles-" + HUB + "-" + at + ".csv"))
                .doesNotHaveDuplicates()
                .hasSize(HUB_CONTACTS);
        browser.click("#detail .more button");
        browser.awaitCount("#detail .list:nth-child(2) tbody tr", HUB_CONTACTS);

        browser.awaitText("#surges .note", "top 50");
        browser.click("#surges .head button");
        assertThat(browser.awaitDownload("surges-only-the-top-1000-" + at + ".csv").stream()
                        .skip(1))
                .hasSize(1_000)
                .allMatch(row -> row.endsWith(",only the top 1000"));

        browser.open(node + "/#number=" + HUB + "&at=" + at);
        browser.awaitText("#detail .below", "1,000 of 1,200");
        failRequestsWith("cursor=");
        browser.click("#detail .list:nth-child(2) .head button");
        browser.awaitText("#toast", "No file was saved");
    }

    private void aListThatCannotBeRefreshedSaysSinceWhen() {
        browser.open(node + "/#page=lists");
        browser.awaitCount("#allow-list .number", 1);
        failRequestsWith("/v1/lists/");
        browser.awaitText("#allow-list", "Not refreshed since", "+" + SWITCHBOARD);
    }

    private void signingOutAsksBeforeItDeletesADraft() {
        browser.open(alert);
        browser.type("#note", "Not for the next user");
        browser.click("#sign-out");
        browser.awaitText("dialog", "note on alert");
        browser.click("dialog .yes");
        browser.awaitText("#sign-in", "Paste your token");
        assertThat((String) browser.run("return JSON.stringify([{...localStorage}, {...sessionStorage}])"))
                .doesNotContain("next user");
    }

    private void allow(String number, String reason) {
        browser.paste("#allow-list [name=why]", reason);
        browser.enter("#allow-list [name=number]", number);
    }

    private void failRequestsWith(String part) {
        browser.run("""
                const [real, part] = [fetch, arguments[0]];
                window.fetch = (url, request) => (url.includes(part) ? Promise.reject() : real(url, request));""", part);
    }

    static LongStream clique(long first, int size) {
        return LongStream.range(first, first + size)
                .flatMap(a -> LongStream.range(first, a).flatMap(b -> LongStream.of(a, b)));
    }

    /** Returns a T at which it is counted. */
    private long send(LongStream ends) {
        long stamp = client.save("console-test", sequence++, Edges.wrap(ends.toArray()))
                .stamp();
        return client.count(Moment.atLeast(stamp)).watermark();
    }
}
