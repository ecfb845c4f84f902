package dev.tercet.cluster;

/**
 * Rules, and the epochs that are known to have them.
 *
 * @param through the horizon, unless later rules have been given an epoch
 */
public record RulesInForce(Rules rules, long from, long through) {}
