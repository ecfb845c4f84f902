/**
 * The values that travel the whole path, and their encodings. Read {@code Edges} and {@code Plan} first, then
 * {@code Topology} for the cluster's file.
 */
package dev.tercet.model;
