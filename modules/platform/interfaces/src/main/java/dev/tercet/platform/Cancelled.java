package dev.tercet.platform;

/** Unwinds a task whose scope was closed. It is an Error so that no handler of ordinary failures swallows it. */
public final class Cancelled extends Error {
    public Cancelled() {
        super("cancelled", null, false, false);
    }
}
