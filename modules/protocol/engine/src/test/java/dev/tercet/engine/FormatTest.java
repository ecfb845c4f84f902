package dev.tercet.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tercet.api.Releases;
import dev.tercet.api.Status;
import dev.tercet.cluster.ClusterRecord;
import dev.tercet.cluster.Schedule;
import dev.tercet.fakes.DiskFaults;
import dev.tercet.fakes.Machine;
import dev.tercet.fakes.Topologies;
import dev.tercet.model.Build;
import dev.tercet.model.Crc;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.Part;
import dev.tercet.model.Settings;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Network;
import dev.tercet.platform.Registry;
import dev.tercet.platform.Rpc;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class FormatTest {
    @Test
    void aNodeRefusesAClusterOfAFormatThatItCannotReadEvenIfItsRecordDoesNotParse() {
        for (int format : List.of(Build.OLDEST_FORMAT - 1, Build.FORMAT + 1)) {
            try (Cluster cluster = new Cluster()) {
                byte[] record = Json.write(Map.of("format", format, "topology", "as another release writes it"));
                cluster.world.bootAll();
                cluster.world.putDocument(ClusterRecord.KEY, new Registry.Document(0, record));

                assertThat(cluster.refusalOf(cluster.world.machine("a-1")))
                        .contains("the cluster has format " + format, Build.VERSION);
            }
        }
    }

    @Test
    void theFormatIsNotRaisedWhileANodeIsDownOrDoesNotKnowIt() {
        try (Cluster cluster = new Cluster().startAll()) {
            cluster.operate(operations -> operations.raiseFormat(Build.FORMAT));
            assertThatThrownBy(() -> cluster.operate(operations -> operations.raiseFormat(Build.FORMAT + 1)))
                    .hasMessageContaining("does not know format");
            cluster.world.machine("c-2").kill();
            assertThatThrownBy(() -> cluster.operate(operations -> operations.raiseFormat(Build.FORMAT + 1)))
                    .hasMessageContaining("[c-2] do not answer");

            Releases releases =
                    cluster.call("a-1", engine -> engine.operations().releases());
            assertThat(releases.silent()).containsExactly("c-2");
            assertThat(releases.nodes()).hasSize(cluster.world.machines().size() - 1);
            assertThat(releases.format()).isEqualTo(Build.FORMAT);
            assertThat(identityOf(cluster.world.machine("a-1"))).startsWith("tercet " + Build.FORMAT + " ");
        }
    }

    @Test
    void aRunningNodeStopsRatherThanChangeARecordOfANewerFormat() {
        try (Cluster cluster = new Cluster().startAll()) {
            ClusterRecord raised =
                    cluster.record().withRules(rules -> rules.withFormat(Build.FORMAT + 1), Schedule.FIRST);
            cluster.world.putDocument(ClusterRecord.KEY, new Registry.Document(raised.version(), Json.write(raised)));

            assertThatThrownBy(
                    () -> cluster.call("a-1", engine -> engine.operations().revoke("nils", true)));
            assertThat(cluster.world.machine("a-1").haltReason().orElseThrow()).contains("now has format");
            assertThat(cluster.record().version()).isEqualTo(raised.version());
        }
    }

    @Test
    void aStoppedClusterOfTheOldestFormatStartsWithItsCountsAndShutsOlderBuildsOut() {
        try (Cluster cluster = stoppedClusterOfTheOldestFormat()) {
            // A machine that is late does not hold the upgrade up.
            Machine late = cluster.world.machine("c-2");
            cluster.world.machines().stream()
                    .filter(machine -> !machine.equals(late))
                    .forEach(cluster::start);
            cluster.world.runFor(20_000);
            assertThat(cluster.record().format()).isEqualTo(Build.OLDEST_LIVE_FORMAT);

            cluster.start(late);
            cluster.awaitWhole();
            assertThat(identityOf(late)).startsWith("tercet " + Build.OLDEST_LIVE_FORMAT + " ");
            cluster.operate(operations -> operations.raiseFormat(Build.FORMAT));
            cluster.assertGraphsHoldEveryEdge();
            for (Machine machine : cluster.world.machines()) {
                assertThat(identityOf(machine)).startsWith("tercet " + Build.FORMAT + " ");
                assertThat(machine.disk().files()).noneMatch(path -> path.startsWith("set-aside/"));
            }
        }
    }

    @Test
    void aShadowSiteWithOneReplicaOfEachPartCopiesASecondBeforeStatusIsRedundant() {
        try (Cluster cluster = stoppedClusterOfTheOldestFormat()) {
            ClusterRecord record = cluster.record();
            List<Part> parts = record.layout().allParts();
            for (Part part : parts) {
                Machine fourth = cluster.replicas(part).get(3);
                PermanentRecord.allFiles(fourth, part).forEach(fourth.disk()::delete);
            }
            ObjectNode older = Json.MAPPER.valueToTree(record);
            older.set(
                    "layout",
                    Json.MAPPER.valueToTree(record.layout()
                            .withReplicas(part -> record.replicas(part).subList(0, 3))));
            cluster.world.putDocument(ClusterRecord.KEY, new Registry.Document(record.version(), Json.write(older)));

            cluster.world.machines().forEach(cluster::start);
            assertThat(cluster.world.runUntil(
                            () -> cluster.statusIfUp().filter(Status::redundant).isPresent(), 120_000))
                    .isTrue();

            for (Part part : parts) {
                assertThat(cluster.replicas(part))
                        .hasSize(4)
                        .noneMatch(machine -> cluster.record().isFilling(part, machine.name()));
            }
            cluster.assertDisksHoldEveryEdge();
        }
    }

    @Test
    void aNodeThatIsStartedAmongOlderBuildsChangesNothing() {
        try (Cluster cluster = stoppedClusterOfTheOldestFormat()) {
            Machine early = cluster.world.machine("a-1");
            // These keep the registry running, and at first do not answer.
            cluster.world.bootAll();
            cluster.start(early);
            cluster.world.runFor(20_000);

            Rpc<Boolean, Boolean> hello = new Rpc<>("upgrade.hello", Boolean.class, Boolean.class);
            cluster.world.machine("b-2").platform().network().serve(hello, _ -> {
                throw new TercetException(ErrorCode.NOT_READY, "b-2 has format 5, and " + Network.OTHER_FORMAT);
            });
            assertThat(cluster.refusalOf(early)).contains("b-2 has format 5", "stop every node first");
            assertThat(cluster.record().format()).isEqualTo(Build.OLDEST_FORMAT);
            assertThat(identityOf(early)).startsWith("tercet " + Build.OLDEST_FORMAT + " ");
        }
    }

    private static Cluster stoppedClusterOfTheOldestFormat() {
        Cluster cluster = new Cluster(5, Topologies.of(3, 2, Settings.DEFAULT.withParts(1, 1))).startAll();
        cluster.grow(5);
        cluster.world.runFor(10_000);
        cluster.world.machines().forEach(Machine::kill);
        for (Machine machine : cluster.world.machines()) {
            DiskFaults disk = machine.disk();
            disk.files().forEach(path -> disk.write(path, withTheOldestLabel(disk.read(path))));
        }
        ObjectNode record = Json.MAPPER.valueToTree(cluster.record());
        byte[] older = Json.write(record.put("format", Build.OLDEST_FORMAT));
        cluster.world.putDocument(
                ClusterRecord.KEY, new Registry.Document(cluster.record().version(), older));
        return cluster;
    }

    private static byte[] withTheOldestLabel(byte[] file) {
        return Pattern.compile("tercet \\d+( \\w{16} \\S+ \\S+) \\w{8}\n")
                .matcher(new String(file, ISO_8859_1))
                .replaceAll(label -> {
                    String text = "tercet " + Build.OLDEST_FORMAT + label.group(1);
                    return text + " " + HexFormat.of().toHexDigits(Crc.of(text.getBytes(ISO_8859_1))) + "\n";
                })
                .getBytes(ISO_8859_1);
    }

    private static String identityOf(Machine machine) {
        return new String(machine.disk().read("identity"), ISO_8859_1);
    }
}
