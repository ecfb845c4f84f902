package dev.tercet.e2e;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/** A real Kafka broker, which is its own controller, on loopback. */
final class Broker implements AutoCloseable {
    /** An address of its own: on 127.0.0.1, a cluster that starts meanwhile could be given the ports picked here. */
    private static final String HOST = "127.255.0.1";

    private final Program server;
    private final String address;

    /** @param more settings, which override the usual ones */
    Broker(Path folder, String... more) throws IOException, InterruptedException {
        String controller;
        try (ServerSocket first = anyPort();
                ServerSocket second = anyPort()) {
            address = HOST + ":" + first.getLocalPort();
            controller = HOST + ":" + second.getLocalPort();
        }
        Path config = Files.writeString(folder.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,CONTROLLER://%s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@%2$s
                log.dirs=%s
                num.partitions=3
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                group.initial.rebalance.delay.ms=0
                %s
                """.formatted(
                        address, controller, folder.resolve("broker"), String.join("\n", more)));
        Program.java(
                        folder,
                        "kafka.tools.StorageTool",
                        "format",
                        "--config",
                        config,
                        "--cluster-id=" + Uuid.randomUuid())
                .exitsWith(0);
        server = Program.java(folder, "kafka.Kafka", config);
    }

    static String freeAddress() throws IOException {
        try (ServerSocket socket = anyPort()) {
            return HOST + ":" + socket.getLocalPort();
        }
    }

    private static ServerSocket anyPort() throws IOException {
        return new ServerSocket(0, 1, InetAddress.ofLiteral(HOST));
    }

    String address() {
        return address;
    }

    Map<String, Object> settings() {
        return Map.of("bootstrap.servers", address);
    }

    @Override
    public void close() {
        server.kill();
    }
}
