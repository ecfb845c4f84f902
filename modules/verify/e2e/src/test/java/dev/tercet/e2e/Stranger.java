package dev.tercet.e2e;

import dev.tercet.local.LocalCluster;
import dev.tercet.model.Topology;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;

/** Another user of the machine, who can reach a local cluster's ports but cannot read its secrets. */
final class Stranger {
    /** ZooKeeper's code for a request from a session that has not authenticated. */
    static final int UNAUTHENTICATED = -124;

    private static final int SYNC = 9;

    private Stranger() {}

    /** Opens a session with a node's voter, sends one request, and returns the reply's error code. */
    static int askVoter(LocalCluster cluster, String name) throws IOException {
        Topology.Node node = cluster.topology().node(name).orElseThrow();
        String address = Files.readAllLines(cluster.directory().resolve("run/" + name + ".hosts")).stream()
                .filter(line -> line.endsWith(" " + node.host()))
                .map(line -> line.substring(0, line.indexOf(' ')))
                .findFirst()
                .orElseThrow();
        try (Socket socket = new Socket(address, node.registryPort())) {
            socket.setSoTimeout(60_000);
            // Version, last zxid, timeout, session, an empty session password, and "not read-only".
            exchange(socket, ByteBuffer.allocate(29).putInt(0).putLong(0).putInt(10_000));
            // Request number, operation and path. The reply has the number, a zxid and the code.
            return exchange(
                            socket,
                            ByteBuffer.allocate(13)
                                    .putInt(1)
                                    .putInt(SYNC)
                                    .putInt(1)
                                    .put((byte) '/'))
                    .getInt(12);
        }
    }

    private static ByteBuffer exchange(Socket socket, ByteBuffer request) throws IOException {
        byte[] body = request.array();
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + body.length)
                        .putInt(body.length)
                        .put(body)
                        .array());
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return ByteBuffer.wrap(in.readNBytes(in.readInt()));
    }
}
