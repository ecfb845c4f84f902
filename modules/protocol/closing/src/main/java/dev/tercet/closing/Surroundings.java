package dev.tercet.closing;

import dev.tercet.cluster.ClusterState;
import dev.tercet.cluster.CopyThrottle;
import dev.tercet.cluster.CrossSiteCalls;
import dev.tercet.cluster.LinkHealth;
import dev.tercet.cluster.Peers;
import dev.tercet.feed.Feeds;
import dev.tercet.platform.Network;
import dev.tercet.platform.Platform;

/** What all the graph replicas of one node share. */
record Surroundings(
        Platform platform,
        ClusterState state,
        Peers peers,
        LinkHealth links,
        Network network,
        Feeds feeds,
        CopyThrottle copyThrottle,
        CrossSiteCalls crossSite,
        ClueBox clues) {}
