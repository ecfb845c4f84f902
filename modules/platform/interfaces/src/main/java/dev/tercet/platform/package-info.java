/**
 * The interfaces through which protocol code reaches the outside world, so that the same code runs for real and in the
 * simulation. Read {@code Platform} first, then {@code Scheduler}.
 */
package dev.tercet.platform;
