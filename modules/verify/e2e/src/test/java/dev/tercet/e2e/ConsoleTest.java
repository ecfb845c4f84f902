package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.Edges;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** One analyst's sitting, in a real browser, at a real cluster. */
@EnabledIf(value = "dev.tercet.e2e.Browser#isInstalled", disabledReason = "chromium or chromedriver is not on the PATH")
class ConsoleTest {
    private static final Clique RING = new Clique(9);
    /** The ring with more members, each of whom has more triangles than one page draws. */
    private static final Clique GROWN = new Clique(24);

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Browser browser;
    private String node;

    @Test
    void anAnalystCatchesARingAndIsToldWhenTheFiguresStandStill() throws IOException {
        try (LocalCluster started = LocalCluster.up(
                        folder.resolve("cluster"), Clique.threeSites(), ClusterOptions.OWNED.withNodesPerSite(2));
                Browser opened = new Browser(folder)) {
            cluster = started;
            browser = opened;
            node = cluster.describe().node("oslo-1").url();

            onlyAGoodTokenSignsIn();
            aPlantedRingIsCountedListedAndDrawn();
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
                            .doesNotContain(cluster.describe().token()));
            assertThat(requests.stream()
                            .filter(request -> request.getPath().equals("/v1/count"))
                            .map(ConsoleTest::minWatermark))
                    .isSorted()
                    .anyMatch(stamp -> stamp > 0);
        }
    }

    private void onlyAGoodTokenSignsIn() {
        browser.open(node + "/");
        browser.enter("#token", "guess");
        browser.awaitText("#sign-in-problem", "refused");

        browser.open(node + "/#window=300&token=" + cluster.describe().token());
        browser.awaitExactly("#triangles", "0");
        browser.awaitText("#rings", "No ring closed in the 5 min");
        assertThat(browser.address()).isEqualTo(node + "/#window=300");
    }

    private void aPlantedRingIsCountedListedAndDrawn() {
        send(RING);
        browser.awaitExactly("#triangles", "" + RING.triangles());
        browser.awaitText("#rings", "and 8 more", "" + RING.triangles());
        browser.awaitCount("#surges tbody tr", RING.size());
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
        browser.awaitText("#pinned", "Pinned to");
        String link = browser.address();
        String at = link.substring(link.indexOf("at=") + "at=".length());
        browser.click("#pin");
        send(GROWN);
        browser.awaitExactly("#triangles", "2,024");

        browser.open(link);
        browser.awaitExactly("#triangles", "" + RING.triangles());
        browser.awaitCount("#detail .faces path", RING.trianglesOfMember());
        browser.awaitCount("#surges tbody tr", RING.size());
        browser.click("#surges button");
        String since = "" + (Long.parseLong(at) - 300_000);
        List<String> csv = browser.awaitDownload("surges-" + at + ".csv");
        assertThat(csv.getFirst()).isEqualTo("subscriber,closed,since,watermark");
        assertThat(csv.stream().skip(1))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, RING.size())
                        .mapToObj(i -> RING.member(i) + "," + RING.trianglesOfMember() + "," + since + "," + at)
                        .toList());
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
        browser.awaitText("#alarm", "T is frozen", "virginia");
        browser.awaitText("#map .site.down", "virginia");
        assertThat(browser.title()).contains("FROZEN");

        cluster.cut("oslo");
        browser.awaitText("#local", "Local answers");
        browser.open(node + "/");
        browser.awaitExactly("#triangles", "2,024");

        cluster.heal();
        browser.awaitExactly("#alarm", "");
        browser.awaitExactly("#local", "");
    }

    private void aDeadNodeIsCalledOut() {
        cluster.kill("oslo-1");
        browser.awaitText("#alarm", "Nothing here is current");
    }

    private void send(Clique clique) {
        long[] ends = clique.lines().stream()
                .flatMap(line -> Stream.of(line.split(",")))
                .mapToLong(Long::parseLong)
                .toArray();
        cluster.client().withPatience(Duration.ofMinutes(1)).save("console-test", clique.size(), Edges.wrap(ends));
    }

    private static long minWatermark(URI request) {
        return Long.parseLong(request.getQuery().replaceFirst(".*min_watermark=(\\d+).*", "$1"));
    }
}
