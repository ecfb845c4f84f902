package dev.tercet.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The command line of one node. Whatever was not given is null, or 0 for numbers.
 *
 * @param config the topology, as JSON
 * @param insecure listen beyond loopback even without certificates
 * @param listenAll listen on every address, and not only on the node's host in the topology
 * @param secrets holds {@code token.pub}, and for TLS {@code ca.pem}, {@code NAME.pem} and {@code NAME.key}
 * @param httpHost where clients are served; by default the node's host in the topology
 * @param memoryMb the budget for the graph and the tallies; by default a share of the machine
 * @param threads by default one for each core
 * @param linkCounters a link emulator's byte counts, which status then reports in place of the nodes' own
 * @param clockOffsetFile holds milliseconds to add to the clock, for fault tests
 * @param warmUpS how long to warm the JVM up on a scratch cluster before joining the real one
 */
public record NodeOptions(
        Path config,
        String name,
        Path data,
        boolean insecure,
        boolean listenAll,
        @Nullable Path secrets,
        @Nullable String httpHost,
        long memoryMb,
        int threads,
        @Nullable Path linkCounters,
        @Nullable Path clockOffsetFile,
        int warmUpS) {}
