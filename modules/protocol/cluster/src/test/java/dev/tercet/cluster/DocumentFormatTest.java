package dev.tercet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.Topologies;
import dev.tercet.model.Json;
import dev.tercet.model.Layout;
import dev.tercet.model.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The registry's documents outlive every release, so a renamed field must not go unnoticed. */
class DocumentFormatTest {
    @Test
    void progress() {
        assertFormat(new Progress(9, 18_000_000_000L, 17_999_999_900L, true), """
                {"version":9,"watermark":18000000000,"generation":2,"archived":17999999900,
                 "tallied":{"2":17999999990},"disputed":[1]}""");
    }

    @Test
    void clusterRecord() {
        Plan plan = new Plan(List.of(0, 0, 1, 1), List.of(0, 1), List.of(1, 0), List.of(List.of(1), List.of(0)));
        Layout layout = new Layout(plan, List.of(List.of(List.of("a-1")), List.of(List.of("b-1"))));
        ClusterRecord record = ClusterRecord.first(42, 0, Topologies.of(2, 1), layout)
                .revoking(List.of(new Revocation("id", null), new Revocation("nils", 5L)));
        assertFormat(record, """
                {"format":1,"version":1,"seed":42,"first_epoch":0,
                 "topology":{
                   "sites":[
                     {"name":"a","prefix":"1","subscribers":1000000,"records_per_s":10000,"slices":0,
                      "nodes":[{"name":"a-1","host":"a-1","port":7000,"http_port":7100}]},
                     {"name":"b","prefix":"2","subscribers":1000000,"records_per_s":10000,"slices":0,
                      "nodes":[{"name":"b-1","host":"b-1","port":7000,"http_port":7100}]}],
                   "links":[{"between":["a","b"],"round_trip_ms":40.0,"mbit_s":1000.0}],
                   "settings":{"epoch_ms":100,"lanes_per_site":2,"backlog_mb":4096,"history_s":960,
                               "routing":"plan","delay_weight":1.0,"locality":1.0}},
                 "lives":[0,0],"retired":[],
                 "generations":[
                   {"id":0,"plan":{"owners":[0,0,1,1],"held":[7,7],"tally_sites":[0,1],"partners":[[1],[0]]},
                    "hosts":[[["a-1"]],[["b-1"]]]}],
                 "revocations":[{"id_or_name":"id"},{"id_or_name":"nils","issued_up_to":5}]}""");
    }

    private static void assertFormat(Object document, String json) {
        assertThat(new String(Json.write(document), UTF_8)).isEqualTo(json.replaceAll("\\s", ""));
        assertThat(Json.read(json.getBytes(UTF_8), document.getClass())).isEqualTo(document);
    }
}
