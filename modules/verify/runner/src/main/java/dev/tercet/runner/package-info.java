/**
 * Runs the tests of all modules side by side, from one build. {@link dev.tercet.runner.Plan} cuts them into jobs,
 * {@link dev.tercet.runner.Schedule} says when each may start, and a {@link dev.tercet.runner.Worker} runs each in a JVM
 * of its own. The reasons are in journal/test-schedule.md.
 */
package dev.tercet.runner;
