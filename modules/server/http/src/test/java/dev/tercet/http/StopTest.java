package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class StopTest extends Served {
    @Test
    void aStoppingNodeIsNotReadyButStillServes() throws IOException {
        assertThat(call("GET /readyz", null).status()).isEqualTo(200);
        server.announceStop();
        assertThat(call("GET /readyz", null).verdict()).isEqualTo("503 not_ready");
        assertThat(post("/v1/edges", "text/csv", "4791234567,4791234568\n").status())
                .isEqualTo(200);
    }

    @Test
    void aBatchInFlightGetsItsReplyWhichEndsTheConnection() throws IOException {
        cluster.onSave = server::drain;
        Wiretap.Reply reply = post("/v1/edges", "text/csv", "4791234567,4791234568\n");
        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.headers()).containsEntry("Connection", "close");
    }
}
