/**
 * Runs the whole path under seeded faults, and judges what the clients saw. Read {@code Simulation} first, then
 * {@code Checker}.
 */
package dev.tercet.simulation;
