package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.model.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanAndLoadCommandsTest {
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @Test
    void planShowsThePlacementTheLinksTheAlternativesAndTheMachines() {
        assertThat(run("plan")).isZero();
        assertThat(out.toString()).contains("AAA", "virginia - singapore", "broadcast", "central", "days later");
    }

    @Test
    void tenTimesTheEdgesNeedMoreMachines() throws IOException {
        JsonNode usual = json("plan", "--json").get("deployment");
        JsonNode large = json("plan", "--json", "--edges", "100G").get("deployment");
        assertThat(large.get("machines").asInt())
                .isGreaterThan(usual.get("machines").asInt());
        assertThat(large.get("edges_when_full").asLong()).isBetween(110_000_000_000L, 140_000_000_000L);
    }

    @Test
    void planCountsHistoryAndRetentionAndSaysWhenThePartsAreTooFew(@TempDir Path folder) throws IOException {
        ObjectNode file =
                (ObjectNode) Json.MAPPER.readTree(Files.readString(Path.of("../../../deploy/five-sites.json")));
        ObjectNode settings = file.withObjectProperty("settings");
        Path path = folder.resolve("t.json");
        List<JsonNode> plans = new ArrayList<>();
        for (Runnable change : List.<Runnable>of(
                () -> settings.put("parts", 6),
                () -> settings.put("history_s", 604_800).put("erasure_s", 4_838_400),
                () -> settings.put("retention_s", 90 * 86_400))) {
            change.run();
            Files.writeString(path, file.toString());
            plans.add(json("plan", path.toString(), "--json", "--edges", "100G").get("deployment"));
        }
        assertThat(plans)
                .map(plan -> plan.at("/sites/0/disk_bytes").asLong())
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(plans.getLast().at("/settled/edges").asLong()).isEqualTo(777_600_000_000L);
        assertThat(run("plan", path.toString(), "--edges", "100G")).isZero();
        assertThat(out.toString()).contains("settles at 777,600,000,000 edges", "Warning: the file has \"parts\": 6");
    }

    @Test
    void theAnswerComesFirstAndIsForTheGraphThatRetentionLeadsTo() {
        assertThat(run("plan", "--subscribers", "900M", "--rate", "1M", "--retention", "90d"))
                .isZero();
        assertThat(out.toString().lines().findFirst().orElseThrow())
                .startsWith("At least")
                .contains("for 388,800,000,000 edges");
        assertThat(run("plan", "--retention", "90")).isEqualTo(Exit.BAD_INPUT.code());
    }

    @Test
    void partsThatWereNotGivenGetNoWarning() {
        assertThat(run("plan", "--edges", "100G")).isZero();
        assertThat(out.toString()).contains("Set \"parts\"").doesNotContain("the file has");
    }

    @Test
    void thePartsAreEnoughForTheMachinesThatFullDisksCallFor() throws IOException {
        JsonNode first = json("plan", "--json").get("deployment");
        JsonNode full =
                json("plan", "--json", "--edges", first.get("edges_when_full").asText());
        assertThat(full.at("/deployment/sites"))
                .allSatisfy(site -> assertThat(site.get("machines").asInt())
                        .isLessThanOrEqualTo(first.get("parts").asInt()));
    }

    @Test
    void planAsksForMoreLanesOnlyAtAHighRate() {
        assertThat(run("plan", "--rate", "6M")).isZero();
        assertThat(out.toString()).doesNotContain("lanes_per_site");
        assertThat(run("plan", "--rate", "30M")).isZero();
        assertThat(out.toString()).contains("Set \"lanes_per_site\": 3");
    }

    @Test
    void planSaysWhereItGoesBeyondAnythingMeasured(@TempDir Path folder) throws IOException {
        String faster =
                Files.readString(Path.of("../../../deploy/five-sites.json")).replace("400000", "2000000");
        assertThat(run(
                        "plan",
                        Files.writeString(folder.resolve("t.json"), faster).toString()))
                .isZero();
        assertThat(out.toString())
                .contains("At least", "Measure your own machines", "no run has taken 10,000,000 records/s");
    }

    @Test
    void planNamesTheMistakeInAFile(@TempDir Path folder) throws IOException {
        assertThat(run(
                        "plan",
                        Files.writeString(folder.resolve("t.json"), "{\"site\": []}")
                                .toString()))
                .isEqualTo(Exit.BAD_INPUT.code());
        assertThat(err.toString()).contains("unknown field site");
    }

    @Test
    void loadWritesAFileForEachSiteAndWhatToWatch(@TempDir Path folder) throws IOException {
        JsonNode export = json(
                "load",
                "--json",
                "--rate",
                "2.5k",
                "--seconds",
                "4",
                "--weights",
                "6,1,1,1,1",
                "--out",
                folder.toString());
        assertThat(folder.resolve("oslo.bin")).hasSize(16 * 6_000);
        assertThat(folder.resolve("singapore.bin")).hasSize(16 * 1_000);
        assertThat(export.get("watch")).isNotEmpty();
        assertThat(run("load", "--rate", "max", "--out", folder.toString())).isEqualTo(Exit.BAD_INPUT.code());
    }

    private JsonNode json(String... arguments) throws IOException {
        out.getBuffer().setLength(0);
        assertThat(run(arguments)).isZero();
        return Json.MAPPER.readTree(out.toString());
    }

    private int run(String... arguments) {
        return Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments);
    }
}
