/**
 * The Java agent with which bin/cost measures a node from within. That script compiles it against the checkout that it
 * measures, so it may use only what the last release has too.
 */
package dev.tercet.cost;
