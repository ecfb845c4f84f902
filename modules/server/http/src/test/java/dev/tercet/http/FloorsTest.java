package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node's site is catching up, so its local answers trail T. */
class FloorsTest extends Served {
    private static final String LOCAL = "GET /v1/count?consistency=local&timeout_ms=0";
    private static final long SITE = 400;

    @BeforeEach
    void fallBehind() {
        cluster.localLimit = SITE;
    }

    @Test
    void onlyTheTokenThatHasHadADefaultAnswerIsRefusedAnOlderLocalOne() throws IOException {
        String analyst = token(Role.ANALYST);
        String screening = token(Role.SERVICE);
        assertThat(watermark(LOCAL, analyst)).isEqualTo(SITE);

        long shown = watermark("GET /v1/subscribers/47", analyst);

        assertThat(shown).isGreaterThan(SITE);
        for (String question : List.of(LOCAL, "GET /v1/watch?consistency=local&timeout_ms=0")) {
            Wiretap.Reply refusal = call(question, analyst);
            assertThat(refusal.status()).isEqualTo(503);
            assertThat(refusal.text()).contains("watermark_behind", "a token of its own");
        }
        assertThat(watermark(LOCAL, screening)).isEqualTo(SITE);
        assertThat(watermark(LOCAL + "&at=300", analyst)).isEqualTo(300);

        cluster.localLimit = shown;
        assertThat(watermark(LOCAL, analyst)).isEqualTo(shown);
    }

    @Test
    void aTokenThatFindsNoRoomKeepsItsFloor() {
        Floors floors = new Floors(1);
        Token first = new Token("1", "nils", Role.ANALYST, 0, null, null);

        floors.raise(first, 9);
        floors.raise(new Token("2", "kari", Role.ANALYST, 0, null, null), 5);

        assertThat(floors.of(first)).isEqualTo(9);
    }

    private long watermark(String question, String token) throws IOException {
        return call(question, token).json().get("watermark").asLong();
    }
}
