# Containers

A node had one address, which it both listened on and was dialled at. Behind NAT or a Kubernetes service those differ, so it could not start there.

**Listening.** An option `--listen HOST` was the first plan. But ZooKeeper's quorum ports and BookKeeper's port can be bound only to the advertised address or to all addresses, short of giving each voter a list of members of its own. In a container, all addresses is what one wants, so the option is `--listen-all`. Ports are not translated, because nodes derive five of them from the first.

**The image** is made by `debootstrap` and `umoci`. Jib and `buildah` would start from a base image, and none was tried, because no registry of images was in reach. The image takes 306 MB, compressed.

**Evidence.** `deploy/container/test-image` runs three nodes under `runc` 1.1.5 as user 10001, with read-only roots, no capabilities and TLS. Each is in a network namespace that lacks its advertised address, which `socat` forwards. The count was right after a restart of one node.
The manifests pass the schemas of the npm package `kubernetes-models` 4.5, which refused a manifest that was spoiled on purpose. No Kubernetes has run them.
They have no liveness probe, since killing a node that is merely busy makes matters worse.
