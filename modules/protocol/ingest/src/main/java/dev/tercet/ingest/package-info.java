/**
 * The first step of the path: admits a batch, stamps it, saves it at two sites and acknowledges it, then offers the
 * sealed epochs to slices. Read {@code Lanes} first, then {@code Lane}.
 */
package dev.tercet.ingest;
