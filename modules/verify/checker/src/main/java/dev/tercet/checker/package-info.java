/**
 * Outside the cluster, and sharing no code with it: records what clients send and get back over HTTP, and judges that.
 * Read {@code Promise} first, then {@code Recorder} and {@code Judge}.
 */
package dev.tercet.checker;
