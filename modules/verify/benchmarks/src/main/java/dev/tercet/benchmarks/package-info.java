/** Benchmarks of single parts. Those that need a module's private classes are in that module's package. */
package dev.tercet.benchmarks;
