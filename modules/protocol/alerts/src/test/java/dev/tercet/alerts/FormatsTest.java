package dev.tercet.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Alerts;
import dev.tercet.model.Dates;
import dev.tercet.model.Json;
import dev.tercet.platform.Wire;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** If one of these fails, a format has changed, and this release cannot read what the last one stored or sends. */
class FormatsTest {
    private static final PageName NAME = PageName.of(1, 5, new byte[] {1});
    private static final Alerts.Note NOTE = new Alerts.Note("n", 9, "t");
    private static final Summary SUMMARY =
            new Summary(1, List.of(2L, 3L), 4, 5, 6.5, 7, "r", Alerts.State.OPEN, "o", null);

    @Test
    void aPageOfAlerts() {
        StoredAlert alert = new StoredAlert(
                SUMMARY,
                List.of(new Link(2, 3, 4)),
                List.of(NOTE),
                List.of(NOTE),
                List.of(),
                List.of(),
                List.of(),
                List.of());
        String withoutChanges =
                "bf66616c6572747381bf6773756d6d617279bf62696401676d656d6265727382020366666f726d656404677570"
                        + "6461746564056573636f7265fb401a00000000000066636c6f7365640766726561736f6e617265737461746564"
                        + "6f70656e656f776e6572616fff656c696e6b73819f02030400ff656e6f74657381bf66617574686f72616e657374"
                        + "616d700964746578746174ff67686973746f727981bf66617574686f72616e657374616d700964746578746174"
                        + "ff";
        assertBytes(new Page(List.of(alert)), withoutChanges + "676368616e676573819f0166726169736564ffffff");
        assertThat(Wire.decode(HexFormat.of().parseHex(withoutChanges + "ffff"), Page.class)
                        .alerts())
                .containsExactly(alert);
    }

    @Test
    void linksThatWereStoredBeforeFormat9HaveNoDate() {
        assertThat(Wire.decode(HexFormat.of().parseHex("9f020304ff"), Link.class))
                .isEqualTo(new Link(2, 3, 4, 0));
    }

    @Test
    void aVerdictWhoseAlertHasGotEarlierDates() {
        List<Link> judged = List.of(new Link(2, 3, 4, 20), new Link(2, 5, 4, 20));
        List<Link> now = List.of(new Link(2, 3, 4, 10), judged.getLast(), new Link(3, 5, 6, 30));
        Verdict plain = new Verdict(Alerts.State.FRAUD, "n", 9, List.of(2L), 2, List.of());
        Verdict verdict = plain.keeping(judged, now);

        assertJson(plain, "{'state':'fraud','author':'n','stamp':9,'members':[2],'links':2}");
        assertJson(
                verdict, "{'state':'fraud','author':'n','stamp':9,'members':[2],'links':2,'as_judged':[[2,3,4,20]]}");
        Alerts.Details backup = new Alerts.Details(
                0,
                SUMMARY.shown(Set.of()),
                Link.shown(now, Dates.UNFADED),
                List.of(),
                List.of(),
                List.of(verdict.shown(now, Dates.UNFADED)));
        assertThat(StoredAlert.of(backup).links()).isEqualTo(now);
        assertThat(StoredAlert.of(backup).verdicts()).containsExactly(verdict);
    }

    @Test
    void theLists() {
        assertBytes(
                new Lists(List.of(new Alerts.Listed(1, "n", 2, "t")), List.of(), List.of(new Erasure(3, 4))),
                "bf65616c6c6f7781bf6a737562736372696265720166617574686f72616e657374616d7002646e6f74656174ff"
                        + "6577617463688068657261737572657381bf666e756d62657203657374616d7004ffff");
    }

    @Test
    void theCallsBetweenNodes() {
        assertBytes(new PageFiles.Wanted(NAME), "bf646e616d6574312d352d34626635313232663334343535346335ff");
        assertThat(HexFormat.of().formatHex(Wire.encode(new PageFiles.Copy(NAME, new byte[] {1}))))
                .isEqualTo("bf646e616d6574312d352d346266353132326633343435353463356562797465734101ff");
    }

    @Test
    void theRegistrysDocuments() {
        assertJson(
                new Manifest(1, 2, 0, 3, List.of(NAME)),
                "{'format':1,'last_id':2,'erased_through':3,'pages':['1-5-4bf5122f344554c5']}");
        assertJson(new Ages.Seen(3, List.of(new Ages.Gap(2, 1))), "{'through':3,'gaps':[{'through':2,'millis':1}]}");
        assertJson(new Scanner.Position(4, null, null), "{'scanned_through':4}");
        assertJson(new Scanner.Position(4, "n", null), "{'scanned_through':4,'stand_in':'n'}");
        assertJson(new Scanner.Position(4, null, 3L), "{'scanned_through':4,'unsearched_from':3}");

        assertJson(
                new Deliveries.Position(new Alerts.Webhook("u", "c"), 5),
                "{'webhook':{'url':'u','console':'c'},'delivered_id':5}");
    }

    private static void assertBytes(Object value, String hex) {
        assertThat(HexFormat.of().formatHex(Wire.encode(value))).isEqualTo(hex);
        assertThat(Wire.decode(HexFormat.of().parseHex(hex), value.getClass())).isEqualTo(value);
    }

    private static void assertJson(Object value, String text) {
        byte[] json = text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        assertThat(Json.write(value)).asString(StandardCharsets.UTF_8).isEqualTo(text.replace('\'', '"'));
        assertThat(Json.read(json, value.getClass())).isEqualTo(value);
    }
}
