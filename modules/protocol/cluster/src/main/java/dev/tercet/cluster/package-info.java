/**
 * What a node knows about the cluster, from gossip: the agreed documents ({@code ClusterState}), who is alive and how
 * far they have got ({@code Peers}), the links ({@code LinkHealth}), the time ({@code AgreedClock}) and what holds T back
 * ({@code Diagnosis}). {@code Membership} builds them all.
 */
package dev.tercet.cluster;
