/** Tests of the whole path against real processes, with faults under load. Read {@code Scenario} first. */
package dev.tercet.e2e;
