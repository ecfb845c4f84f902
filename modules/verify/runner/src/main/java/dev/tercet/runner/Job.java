package dev.tercet.runner;

import java.util.List;

/**
 * The tests that one JVM runs.
 *
 * @param selectors the names of classes, or JUnit's unique ids
 * @param isolated whether it takes every core, so that no other job that goes by the wall clock may run beside it
 */
record Job(String name, MavenModule module, List<String> selectors, Cost cost, boolean isolated) {
    Stage stage() {
        return Stage.of(module);
    }
}
