package dev.tercet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Fading;
import dev.tercet.model.Json;
import dev.tercet.model.Layout;
import dev.tercet.model.Part;
import dev.tercet.model.Plan;
import dev.tercet.model.Settings;
import dev.tercet.model.Transfer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The registry's documents outlive every release, so a renamed field must not go unnoticed. */
class DocumentFormatTest {
    @Test
    void progress() {
        assertFormat(
                new Progress(9, 18_000_000_000L, 17_999_999_900L, true, new Schedule(90, 3, List.of(7L, 80L))), """
                {"version":9,"watermark":18000000000,"archived":17999999900,"disputed":true,"schedule":[90,3,[7,80]]}""");
    }

    @Test
    void scheduleWhoseFadingIsDelayed() {
        Fading delayed = new Fading(List.of(new Fading.Delay(5_760, 8_640, 2_880)));
        assertFormat(new Schedule(90, 3, List.of(7L), delayed), "[90,3,[7],[[[5760,8640,2880]]]]");
    }

    @Test
    void clusterRecord() {
        Plan plan = new Plan(List.of(0, 0, 1, 1), List.of(0, 1), List.of(1, 0), List.of(List.of(1), List.of(0)));
        Layout layout = new Layout(plan, List.of(List.of(List.of("a-1")), List.of(List.of("b-1"))));
        ClusterRecord first =
                ClusterRecord.first(42, 0, Topologies.of(2, 1, Settings.DEFAULT.withEpochs(100, 2)), layout);
        Move move = new Move(new Part(1, 0), List.of("b-1", "a-1"), List.of("b-1"));
        ClusterRecord record = first.with(
                        first.topology(),
                        List.of(),
                        layout,
                        new ClusterRecord.Pending(List.of(move), List.of("a-2"), List.of("b-2"), List.of()))
                .revoking(List.of(new Revocation("id", null), new Revocation("nils", 5L)));
        assertFormat(record, """
                {"format":12,"version":2,"seed":42,"first_epoch":0,
                 "topology":{
                   "sites":[
                     {"name":"a","prefix":"1","subscribers":1000000,"records_per_s":10000,
                      "nodes":[{"name":"a-1","host":"a-1","port":7000,"http_port":7100}]},
                     {"name":"b","prefix":"2","subscribers":1000000,"records_per_s":10000,
                      "nodes":[{"name":"b-1","host":"b-1","port":7000,"http_port":7100}]}],
                   "links":[{"between":["a","b"],"round_trip_ms":40.0,"mbit_s":1000.0}],
                   "settings":{"epoch_ms":100,"lanes_per_site":2,"backlog_mb":4096,"history_s":960,
                               "routing":"plan","delay_weight":1.0,"locality":1.0,"parts":1,"shards_per_part":16,
                    "retention_s":0,"erasure_s":86400}},
                 "lives":[0,0],"retired":[],
                 "layout":{"plan":{"owners":[0,0,1,1],"homes":[0,1],"shadows":[1,0],"partners":[[1],[0]]},
                           "hosts":[[["a-1"]],[["b-1"]]]},
                 "pending":{"moves":[{"part":[1,0],"goal":["b-1","a-1"],"filling":["b-1"]}],
                            "leaving":["a-2"],"given_up":["b-2"]},
                 "revocations":[{"id_or_name":"id"},{"id_or_name":"nils","issued_up_to":5}],
                "rules":[{"number":0,"retention":{"eras":[]},
                "assignment":{"owners":[0,0,1,1],"held":[3,6],"stale":[0,0],"settled_at":0},"sites":2,"format":12}],
                "territory":{"seats":[0,1]}}""");
    }

    @Test
    void transfer() {
        assertFormat(Transfer.of(1, List.of(4L, 0L)).withStride(9).startingAt(70), """
                {"source":1,"gains":[4,0],"since":70,"first":0,"stride":9}""");
    }

    private static void assertFormat(Object document, String json) {
        assertThat(new String(Json.write(document), UTF_8)).isEqualTo(json.replaceAll("\\s", ""));
        assertThat(Json.read(json.getBytes(UTF_8), document.getClass())).isEqualTo(document);
    }
}
