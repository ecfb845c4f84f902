/**
 * Carries a TCP stream between two sites over as many connections as the link's losses call for. The entry point is
 * {@link Tunnels}, and journal/striping.md has the measurements.
 */
package dev.tercet.jvm.tunnel;
