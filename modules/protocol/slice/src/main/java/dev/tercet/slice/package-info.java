/**
 * After the lanes and before the tallies: keeps each edge's first sight, and turns the triangles that it closes into
 * credits. Read {@code Slice} first.
 */
package dev.tercet.slice;
