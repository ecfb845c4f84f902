package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class BoundedStopTest {
    @Test
    void aStopThatWaitsInAcceptIsWoken() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FutureTask<Boolean> stop = new FutureTask<>(() -> {
                listener.accept().close();
                return true;
            });
            BoundedStop.run(stop, List.of((InetSocketAddress) listener.getLocalSocketAddress()), Duration.ofMinutes(1));
            assertThat(stop.resultNow()).isTrue();
        }
    }

    @Test
    void aStopThatNeverEndsIsFatal() {
        CompletableFuture<Void> never = new CompletableFuture<>();
        assertThatThrownBy(() -> BoundedStop.run(never::join, List.of(), Duration.ZERO))
                .isInstanceOf(Supervisor.Fatal.class);
        never.complete(null);
    }
}
