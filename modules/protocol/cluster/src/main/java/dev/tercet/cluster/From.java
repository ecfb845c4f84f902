package dev.tercet.cluster;

/** A report together with the node that made it. */
public record From<T>(String node, T report) {}
