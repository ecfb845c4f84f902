package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Build;
import dev.tercet.platform.Counter;
import dev.tercet.platform.FeedContent;
import dev.tercet.platform.Stall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetricsTest extends Served {
    private static final Pattern NAME = Pattern.compile("\\b(tercet|jvm)_[a-z_]+");

    @Test
    void showsStatus() throws IOException {
        assertThat(metric("tercet_watermark_age_seconds")).isEqualTo(20);
        assertThat(metric("tercet_held_back{kind=\"site\",name=\"lagos\"}")).isEqualTo(1);
        assertThat(metric("tercet_link_sent_bytes{from=\"oslo\",to=\"lagos\"}")).isEqualTo(99);
        assertThat(metric("tercet_build_info{format=\"" + Build.FORMAT + "\",version=\"" + Build.VERSION + "\"}"))
                .isEqualTo(1);
        assertThat(metric("tercet_member{node=\"oslo-1\",site=\"oslo\"}")).isEqualTo(1);
        assertThat(metric("tercet_certificate_expiry_timestamp_seconds{name=\"node\"}"))
                .isEqualTo(5);
        assertThat(metric("tercet_redundant")).isZero();
        assertThat(metric("tercet_scrub_checked_timestamp_seconds{name=\"slices/0-0\"}"))
                .isEqualTo(1);
        assertThat(metric("tercet_scrub_verified{name=\"slices/0-0\"}")).isZero();
    }

    @Test
    void dividesWhatFeedsFetchByKind() throws IOException {
        counters.fetch(FeedContent.CREDITS, 70);
        assertThat(metric("tercet_feed_fetched_bytes_total{kind=\"credits\"}")).isEqualTo(70);
        assertThat(metric("tercet_feed_fetched_bytes_total{kind=\"changes\"}")).isZero();
    }

    @Test
    void showsHowOftenAndHowLongTheNodeStoodStill() throws IOException {
        server.stalled(Stall.DISK, Duration.ofMillis(200));
        server.stalled(Stall.DISK, Duration.ofMillis(1_300));
        assertThat(metric("tercet_stall_seconds_count{of=\"disk\"}")).isEqualTo(2);
        assertThat(metric("tercet_stall_seconds_sum{of=\"disk\"}")).isEqualTo(1.5);
        assertThat(metric("tercet_stall_seconds_bucket{of=\"disk\",le=\"1.0\"}"))
                .isEqualTo(1);
        assertThat(metric("tercet_stall_seconds_count{of=\"process\"}")).isZero();
    }

    @Test
    void showsEveryCounterOfTheProtocol() throws IOException {
        for (Counter counter : Counter.values()) {
            String series = "tercet_" + counter.name().toLowerCase(Locale.ROOT) + "_total";
            counters.increment(counter);
            assertThat(metric(series)).as(series).isEqualTo(1);
        }
    }

    @Test
    void showsNothingThatClientsChose() throws IOException {
        assertThat(scrapeAfter("/v1/subscribers/4791234567", "/4791234567"))
                .contains("route=\"/v1/subscribers/{number}\"")
                .doesNotContain("4791234567");
    }

    @ParameterizedTest
    @ValueSource(strings = {"prometheus/alerts.yml", "grafana/dashboard.json"})
    void deployedFilesUseOnlyMetricsThatExist(String file) throws IOException {
        List<String> served = scrapeAfter("/v1/count")
                .lines()
                .map(line -> line.split("[{ ]")[0])
                .toList();
        List<String> used = NAME.matcher(Files.readString(Path.of("../../../deploy", file)))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(used).isNotEmpty().isSubsetOf(served);
    }

    /** On one connection, because a request is timed only after its reply has gone. */
    private String scrapeAfter(String... paths) throws IOException {
        try (Wiretap wire = connect()) {
            for (String path : paths) {
                wire.send(Wiretap.head("GET " + path, operator)).reply();
            }
            return wire.send(Wiretap.head("GET /metrics", null)).reply().text();
        }
    }
}
