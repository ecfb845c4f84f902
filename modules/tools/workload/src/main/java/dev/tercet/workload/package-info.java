/**
 * Outside the cluster: makes reference traffic, drives it in, and checks the answers by a recount. Read
 * {@code Workload} first, then {@code Driver}.
 */
package dev.tercet.workload;
