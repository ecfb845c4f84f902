package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Optional;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Test;

class PeerGateTest {
    private static final Password PASSWORD = new Password("right");

    @Test
    void aCallerThatHangsUpIsNotTakenForAStranger() {
        assertThatThrownBy(() -> hear(new byte[0])).hasMessageContaining("hung up");
        assertThatThrownBy(() -> hear(PASSWORD.token())).hasMessageContaining("hung up");
        assertThatThrownBy(() -> hear(new Password("guess").token())).hasMessageContaining("wrong password");
    }

    private static void hear(byte[] greeting) throws IOException {
        Credentials credentials = new Credentials(Optional.empty(), Optional.of(PASSWORD));
        try (Socket socket = new Socket()) {
            new PeerGate(new QuorumPeer(), credentials, () -> ClusterId.NONE)
                    .authenticate(socket, new DataInputStream(new ByteArrayInputStream(greeting)));
        }
    }
}
