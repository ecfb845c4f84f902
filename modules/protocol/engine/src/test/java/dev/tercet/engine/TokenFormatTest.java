package dev.tercet.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.cluster.Revocation;
import dev.tercet.model.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The registry's documents about tokens outlive every release, so a renamed field must not go unnoticed. */
class TokenFormatTest {
    @Test
    void listedTokens() {
        assertFormat(new TokenRegistry.Listed(List.of(new Token("id", "nils", Role.INGEST, 1, 2L, 3L))), """
                {"tokens":[{"id":"id","name":"nils","role":"ingest","issued":1,"expires":2,"records_per_day":3}]}""");
    }

    @Test
    void issues() {
        assertFormat(new Token("id", "nils", Role.INGEST, 1, null, null, null, List.of("a")), """
                {"id":"id","name":"nils","role":"ingest","issued":1,"issues":["a"]}""");
        assertFormat(Revocation.ofEveryToken(1, List.of("a")), """
                {"id_or_name":"","issued_up_to":1,"issues":["a"]}""");
    }

    @Test
    void aRevocationOfOlderTokensFromFormatTenStillGoesByDates() {
        Revocation stored = Json.read("""
                {"id_or_name":"","issued_up_to":5,"doubted_before":9}""".getBytes(UTF_8), Revocation.class);

        assertThat(List.of(5L, 6L))
                .map(issued -> stored.covers(new Token("id", "nils", Role.INGEST, issued, null, null)))
                .containsExactly(true, false);
    }

    @Test
    void reservedQuotas() {
        assertFormat(new TokenRegistry.Reservations(List.of(new TokenRegistry.Reserved("id", 20_000, 7))), """
                {"reserved":[{"token_id":"id","day":20000,"records":7}]}""");
    }

    @Test
    void leapsAndPurges() {
        assertFormat(new Leaps.Elapsed(7), "{\"through\":7}");
        assertFormat(new Leaps.Anchor("b", 7), "{\"boot_id\":\"b\",\"offset_millis\":7}");
        assertFormat(new OverdueErasures.Purged(7), "{\"through\":7}");
    }

    private static void assertFormat(Object document, String json) {
        assertThat(new String(Json.write(document), UTF_8)).isEqualTo(json);
        assertThat(Json.read(json.getBytes(UTF_8), document.getClass())).isEqualTo(document);
    }
}
