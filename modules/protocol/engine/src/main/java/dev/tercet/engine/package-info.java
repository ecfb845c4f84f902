/**
 * Wires the whole path together at one node, publishes T, and carries out changes to the cluster. Read {@code Engine}
 * first, then {@code Publisher}.
 */
package dev.tercet.engine;
