# Keeping a machine's other users out of a local cluster

A local cluster listens on loopback without certificates. The user `nobody` wrote to its ZooKeeper, and could have appended to its bookies.

| Option | Verdict |
|---|---|
| TLS between the nodes by default | It covers every port and exists already, as `--tls`. But it adds round trips to each reconnection and work to each byte, and so changes what the fault tests and benchmarks measure. Its cost was not measured |
| Ask the kernel who owns the other end of the socket | A socket that has been closed has no owner, and ZooKeeper's elections connect, write and close at once. The link emulator would need the check too |
| ZooKeeper's access lists | They are stored with the data, so a lost password or a move to TLS would lock the cluster out. They do not cover the quorum's ports |
| **A password, sent first on each connection** | Chosen. It costs no round trip, and passes through the emulator and the tunnels |

The same hooks cap the connections of each port: `PeerGate`, `BookieGate` and `RegistryAuthentication`. ZooKeeper has no setter for the
first of them, so it is installed by reflection, and `PortsTest` fails if an upgrade moves it.

**A miss.** The module's tests passed while real nodes still ran without the password: the launcher hands each node a copy of only some
secrets. Trying it as `nobody` showed that, and `NodeFaultTest` now begins by asking a real voter without the password.

**What it does not do.** The port for calls between nodes has no password, and a user who takes a stopped node's port learns the secret.
[The documentation](../docs/security.md) says to use `--tls` among people whom one does not trust.

**The private key.** ZooKeeper wants the key and the certificate in one file, which used to lie in the data folder and so in every backup. It
is now a file in memory that is deleted before it is written, and read through `/proc/self/fd`.
