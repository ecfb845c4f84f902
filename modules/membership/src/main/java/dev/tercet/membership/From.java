package dev.tercet.membership;

/** A report together with the node that made it. */
public record From<T>(String node, T report) {}
