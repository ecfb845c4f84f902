package dev.tercet.model;

import java.net.InetSocketAddress;

/** Says what to dial in order to reach a port of a node, which may be a local tunnel to it. */
public interface Addresses {
    Addresses DIRECT = (_, node, port) -> InetSocketAddress.createUnresolved(node.host(), port);

    /** @param site the name of the node's site */
    InetSocketAddress of(String site, Topology.Node node, int port);
}
