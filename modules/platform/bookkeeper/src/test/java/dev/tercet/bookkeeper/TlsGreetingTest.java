package dev.tercet.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.ErrorCode;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.util.EventLoopUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsGreetingTest {
    /** The I/O thread may itself be waiting for the connection's lock, which the thread that gives up holds. */
    @Test
    void givingUpOnABookieThatHasNotGrantedTlsDoesNotWaitForTheIoThread(@TempDir Path root) throws Exception {
        Credentials credentials = new Credentials(Optional.of(TlsTest.selfSigned(root)), Optional.empty());
        ClientConfiguration settings = BookieSettings.client(credentials).setNumIOThreads(1);
        settings.setReadEntryTimeout(2);
        EventLoopGroup sockets = EventLoopUtil.getClientEventLoopGroup(settings, new DefaultThreadFactory("io", true));
        OrderedExecutor callbacks = OrderedExecutor.newBuilder().numThreads(1).build();
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        BookieClients clients = new BookieClients(1, settings, sockets, callbacks, timer);
        CompletableFuture<Void> released = new CompletableFuture<>();
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            BookieId id = clients.idOf("host-1", (InetSocketAddress) silent.getLocalSocketAddress());
            CompletableFuture<Long> reply = new BookieLink(clients, 1, "host-1", id, new LongAdder()).fence(1_000);
            try (Socket socket = silent.accept()) {
                assertThat(socket.getInputStream().read()).isNotNegative();
                sockets.execute(released::join);
                assertThat(CompletableFuture.supplyAsync(() -> Outcomes.failure(reply)))
                        .succeedsWithin(Duration.ofSeconds(30))
                        .isEqualTo(ErrorCode.NO_REPLY);
            }
        } finally {
            released.complete(null);
            clients.close();
            timer.shutdownNow();
            callbacks.shutdown();
            sockets.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
