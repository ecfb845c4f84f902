/** Tests of the whole path against real processes, with faults under load. Read {@code Drill} first. */
package dev.tercet.e2e;
