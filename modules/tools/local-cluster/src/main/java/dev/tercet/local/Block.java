package dev.tercet.local;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Random;

/**
 * One cluster's share of loopback: the addresses 127.B.*.* and a run of ports on 127.0.0.1.
 *
 * <p>Nodes are numbered from 1. Node n listens for its peers on 127.B.n.n, and for clients on the block's port n. Node
 * m reaches it at 127.B.m.n, where the link emulator listens, so the emulator knows both ends of every connection. The
 * emulator also holds the block's port 0, which marks the block as taken.
 */
record Block(int number) {
    static final int MAX_NODES = 79;
    static final int PEER_PORT = 9470;
    private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int BLOCKS = 250;
    private static final int FIRST_PORT = 10_000;
    private static final int PORTS = MAX_NODES + 1;

    static Block of(Topology topology) {
        return new Block((topology.sites().getFirst().nodes().getFirst().httpPort() - FIRST_PORT) / PORTS);
    }

    static int numberOf(Topology.Node node) {
        return (node.httpPort() - FIRST_PORT) % PORTS;
    }

    static Block anyFree() {
        try {
            String[] range =
                    Files.readAllLines(EPHEMERAL_RANGE).getFirst().strip().split("\\s+");
            return anyFree(Integer.parseInt(range[0]), Integer.parseInt(range[1]));
        } catch (IOException hidden) {
            return anyFree(32_768, 60_999);
        }
    }

    /** While a node is down, any outgoing connection may take its port if that lies in the kernel's ephemeral range. */
    static Block anyFree(int firstEphemeral, int lastEphemeral) {
        return new Random()
                .ints(1, BLOCKS + 1)
                .distinct()
                .limit(BLOCKS)
                .mapToObj(Block::new)
                .sorted(Comparator.comparing(
                        block -> block.port(MAX_NODES) >= firstEphemeral && block.port(0) <= lastEphemeral))
                .filter(Block::isFree)
                .findFirst()
                .orElseThrow(() -> new TercetException(ErrorCode.CONFLICT, "no block of local ports is free"));
    }

    boolean isFree() {
        for (int node = 0; node < PORTS; node++) {
            try {
                listen(node).close();
            } catch (IOException e) {
                return false;
            }
        }
        return true;
    }

    ServerSocket claim() throws IOException {
        return listen(0);
    }

    private ServerSocket listen(int node) throws IOException {
        return new ServerSocket(port(node), 1, InetAddress.ofLiteral("127.0.0.1"));
    }

    int port(int node) {
        return FIRST_PORT + number * PORTS + node;
    }

    /** The host is a name, which each node's own hosts file resolves. */
    Topology.Node node(String name, int node) {
        if (node > MAX_NODES) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "a local cluster has at most " + MAX_NODES + " nodes");
        }
        return new Topology.Node(name, name, PEER_PORT, port(node));
    }

    InetAddress address(Topology.Node node) {
        return route(node, node);
    }

    InetAddress route(Topology.Node from, Topology.Node to) {
        return InetAddress.ofLiteral("127." + number + "." + numberOf(from) + "." + numberOf(to));
    }
}
