/**
 * Beside the data's path: gossip about who is alive, how far each part has got and what time it is. Read
 * {@code Membership} first.
 */
package dev.tercet.cluster;
