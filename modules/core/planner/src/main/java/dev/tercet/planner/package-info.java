/**
 * Decides, before any data moves, which site counts which triangles and which node runs which part. Read
 * {@code Planner} first.
 */
package dev.tercet.planner;
