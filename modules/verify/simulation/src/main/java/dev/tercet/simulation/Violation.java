package dev.tercet.simulation;

/** A broken promise, by the name of the checker that holds it. */
final class Violation extends AssertionError {
    private final String promise;

    Violation(String promise, String detail) {
        super(promise + ": " + detail);
        this.promise = promise;
    }

    String promise() {
        return promise;
    }
}
