/**
 * All that protocol code may touch of the world, as interfaces, so that the same code runs for real and in the
 * simulation. Read {@code Platform} first, then {@code Scheduler}.
 */
package dev.tercet.platform;
