package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tercet.api.Alerts;
import dev.tercet.api.Privacy;
import dev.tercet.client.ClusterFile;
import dev.tercet.model.Build;
import dev.tercet.model.Json;
import dev.tercet.model.RetentionPolicy;
import dev.tercet.model.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a stand-in for a restored node. Its graph has lost subscriber 47, but its one alert has not. Of 49 it has only the days. */
class ForgettingCommandsTest {
    private static final Alerts.Alert ALERT =
            new Alerts.Alert("1", List.of(47L, 48L), 1, 1, 3, 1, "Sudden.", Alerts.State.OPEN, "eve\033[2J", List.of());

    @TempDir
    Path folder;

    private final List<String> changes = new CopyOnWriteArrayList<>();
    private volatile RetentionPolicy policy = RetentionPolicy.NONE;
    private HttpServer node;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        node.createContext("/", exchange -> {
            if (!exchange.getRequestMethod().equals("GET")) {
                changes.add(exchange.getRequestURI().toString());
            }
            byte[] body = Json.write(reply(exchange.getRequestURI()));
            try (exchange) {
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        node.start();
        String url = "http://127.0.0.1:" + node.getAddress().getPort();
        new ClusterFile("t", null, List.of(new ClusterFile.Node("a-1", "a", null, url, ""))).write(folder);
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void anErasureFromBeforeTheBackupIsAppliedToItsAlertsAlone() throws IOException {
        Path list = folder.resolve("erasures.json");
        Privacy.Order order = new Privacy.Order(400, 500, List.of(Privacy.fingerprint("salt", 47)));
        new ErasureFile(list).add(new Privacy.OrderPage("salt", true, List.of(order), null));

        assertThat(tercet("erase", "--again", list, "--since", 900).exitCode()).isZero();
        assertThat(changes).containsExactly("/v1/erasures/alerts?numbers=47&through=500");
    }

    @Test
    void aNumberThatIsInTheBackupAlthoughItWasErasedEarlierIsNotErasedAgainUnasked() throws IOException {
        Path list = folder.resolve("erasures.json");
        List<String> both = List.of(Privacy.fingerprint("salt", 47), Privacy.fingerprint("salt", 48));
        new ErasureFile(list)
                .add(new Privacy.OrderPage("salt", true, List.of(new Privacy.Order(400, 500, both)), null));

        Run run = tercet("erase", "--again", list, "--since", 0);
        assertThat(changes).containsExactly("/v1/erasures/alerts?numbers=48&through=500", "/v1/erasures?numbers=47");
        assertThat(run.exitCode()).isNotZero();
        assertThat(run.err()).contains("left in the graph: [48]", "47 was erased at 500");
    }

    @Test
    void noErasureAfterTheRestoredBackupIsPassedOver() throws IOException {
        Path list = folder.resolve("erasures.json");
        Privacy.Order order = new Privacy.Order(1_000, 1_000, List.of(Privacy.fingerprint("salt", 48)));
        new ErasureFile(list).add(new Privacy.OrderPage("salt", true, List.of(order), null));

        Run late = tercet("erase", "--again", list, "--since", 5_000);
        assertThat(late.exitCode()).isNotZero();
        assertThat(late.err()).contains("restored from the backup at 900");
        assertThat(changes).isEmpty();
        tercet("erase", "--again", list);
        tercet("erase", "--again", list, "--since", 1_100);
        assertThat(changes).containsExactly("/v1/erasures?numbers=48", "/v1/erasures?numbers=48");
    }

    @Test
    void aNumberOfWhichOnlyTheDaysAreLeftIsErasedAgain() throws IOException {
        ErasureFile file = new ErasureFile(folder.resolve("erasures.json"));
        List<String> number = List.of(Privacy.fingerprint("salt", 49));
        file.add(new Privacy.OrderPage("salt", true, List.of(new Privacy.Order(400, 500, number)), null));
        assertThat(tercet("erase", "--again", file.path()).err()).contains("before the backup, and keeps its days");
        assertThat(tercet("erase", "--again", file.path(), "--since", 0).err()).contains("left in the graph: [49]");
        changes.clear();

        file.add(new Privacy.OrderPage("salt", true, List.of(new Privacy.Order(1_000, 1_000, number)), null));
        assertThat(tercet("erase", "--again", file.path()).exitCode()).isZero();
        assertThat(changes).containsExactly("/v1/erasures?numbers=49");
    }

    /** The first export was taken before the loss was accepted. */
    @Test
    void aLostErasureFromBeforeTheBackupIsNotPassedOverUntilItHasBeenMadeAgain() throws IOException {
        ErasureFile file = new ErasureFile(folder.resolve("erasures.json"));
        List<String> number = List.of(Privacy.fingerprint("salt", 48));
        List<Privacy.Order> lost = List.of(new Privacy.Order(400, 500, number));
        file.add(new Privacy.OrderPage("salt", true, lost, null));
        file.add(new Privacy.OrderPage("salt", true, List.of(), lost, null));

        Run run = tercet("erase", "--again", file.path(), "--since", 900);
        assertThat(run.exitCode()).isNotZero();
        assertThat(run.err()).contains("lost with a lane's records", "left in the graph: [48]");
        assertThat(changes).containsExactly("/v1/erasures/alerts?numbers=48&through=500");

        file.add(new Privacy.OrderPage("salt", false, List.of(new Privacy.Order(600, 600, number)), null));
        assertThat(tercet("erase", "--again", file.path(), "--since", 900).exitCode())
                .isZero();
    }

    /** The list may have been exported before its erasure was lost. */
    @Test
    void aNumberThatKeepsItsEdgesAlthoughItWasErasedIsNamed() throws IOException {
        Path list = folder.resolve("erasures.json");
        Privacy.Order order = new Privacy.Order(400, 500, List.of(Privacy.fingerprint("salt", 48)));
        new ErasureFile(list).add(new Privacy.OrderPage("salt", true, List.of(order), null));

        Run run = tercet("erase", "--again", list, "--since", 900);
        assertThat(run.exitCode()).isZero();
        assertThat(run.err()).contains("48 was erased at 500, before the backup, and keeps its edges");
    }

    @Test
    void anErasureSaysWhatIsLeft() {
        assertThat(tercet("erase", 47).out()).contains("Surges", "audit logs", "backups", "names");
    }

    @Test
    void aWindowThatIsEasilyMisreadIsRefusedAndAConfirmedOneIsStillEstimated() {
        for (String window : List.of("90", "3m")) {
            assertThat(tercet("retention", window, "--yes").err()).contains("90d");
        }
        assertThat(changes).isEmpty();
        assertThat(tercet("retention", "90s", "--yes").err()).contains("About 3 of 10 edges");
        assertThat(tercet("retention", 0).exitCode()).isZero();
    }

    @Test
    void turningRetentionOffWithoutAFreeSlotSaysWhatItHasCost() {
        RetentionPolicy six = new RetentionPolicy(IntStream.range(0, 6)
                .mapToObj(slot -> new RetentionPolicy.Era(1000 + slot, slot, slot, null))
                .toList());
        policy = six.changedTo(2000, null, 0, Settings.DEFAULT).turnedOffWithoutASlot();
        assertThat(tercet("retention", 0, "--yes").err()).contains("7 settings", "clearing their ages");
        policy = six.changedTo(0, null, 0, Settings.DEFAULT);
        assertThat(tercet("retention", 0, "--yes").err()).isEmpty();
    }

    @Test
    void aFileOfNumbersMayComeFromASpreadsheet() throws IOException {
        tercet("erase", "--file", Files.writeString(folder.resolve("numbers.csv"), "\uFEFF47\r\n48\r\n"));
        assertThat(changes).containsExactly("/v1/erasures?numbers=47,48");
    }

    @Test
    void anOwnerCannotSteerTheTerminal() {
        assertThat(List.of(tercet("alerts").out(), tercet("alerts", 1).out()))
                .allSatisfy(shown -> assertThat(shown).contains("eve [2J"));
    }

    private Run tercet(Object... arguments) {
        return Run.tercet(
                Stream.concat(Stream.of(arguments), Stream.of("-c", folder)).toArray());
    }

    private Object reply(URI target) {
        return switch (target.getPath()) {
            case "/v1/export/subscribers" -> Map.of("watermark", 900, "rows", List.of(List.of(48, 0, 1)));
            case "/v1/export/days" -> Map.of("watermark", 900, "rows", List.of(List.of(49, 0, 3), List.of(0, 0, 0)));
            case "/v1/cluster" -> Map.of("name", "restored", "first_stamp", 900, "format", Build.FORMAT);
            case "/v1/subscribers/47" -> Map.of("watermark", 900, "contacts", 0);
            case "/v1/subscribers/48" -> Map.of("watermark", 900, "contacts", 1);
            case "/livez" -> Map.of("live", true);
            case "/v1/lists/allow", "/v1/lists/watch" -> new Alerts.Numbers(List.of());
            case "/v1/alert-feed" ->
                new Alerts.Feed(target.getQuery().contains("after=0") ? List.of(ALERT) : List.of(), "1");
            case "/v1/alert-events" -> new Alerts.Events(List.of());
            case "/v1/alerts" -> new Alerts.Page(900, List.of(ALERT), null, Map.of(), Map.of());
            case "/v1/alerts/1" -> new Alerts.Details(900, ALERT, List.of(), List.of(), List.of());
            case "/v1/retention" -> new Privacy.Retention(policy.seconds(), 0, policy.eras(), 100, 1, "1");
            case "/v1/retention/estimate" -> new Privacy.Estimate(10, 3);
            default -> Map.of("stamp", 900);
        };
    }
}
