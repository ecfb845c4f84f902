/** Memory outside the heap, for the graph and the tallies. Read {@code Memory} first. */
package dev.tercet.model.offheap;
