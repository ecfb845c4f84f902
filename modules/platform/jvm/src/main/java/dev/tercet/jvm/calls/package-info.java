/**
 * Carries all calls and streams between two nodes on two connections, as frames on Netty. Read {@link HostNetwork} and
 * {@link Kind} first. journal/calls.md has the measurements.
 */
package dev.tercet.jvm.calls;
