package dev.tercet.local;

import org.jspecify.annotations.Nullable;

/**
 * All that the link emulator is told. It keeps no other state, so a command only rewrites this file.
 *
 * @param ownerPid the process whose end ends the cluster, or null
 */
record Orders(Layout layout, Faults faults, @Nullable Long ownerPid) {}
