/**
 * The first step of the data's path: admits a batch, stamps it, saves it at two sites and acknowledges it, then offers
 * the sealed epochs to the graphs. Follow a batch through {@code BatchRouter}, {@code Lane}, {@code LaneGate} and {@code
 * Stamper}. Failover is in {@code Assignment} and {@code Leadership}, and backpressure in {@code AdmissionController}.
 */
package dev.tercet.ingest;
