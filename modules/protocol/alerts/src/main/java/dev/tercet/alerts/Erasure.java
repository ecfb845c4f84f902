package dev.tercet.alerts;

/** A number whose records up to a stamp must be forgotten. */
record Erasure(long number, long stamp) {}
