package dev.tercet.cluster;

/** Whether a node's {@link AgreedClock} may stamp batches, and if not, why. */
public enum ClockState {
    AGREED("the time is agreed"),
    UNKNOWN("too few clocks agree on the time"),
    STEPPING("most clocks have jumped, and the new time is being confirmed"),
    BEHIND_SEALS("the time is behind epochs that were sealed while most clocks were ahead"),
    LEAPT("most clocks have leapt hours ahead, which no node has seen pass");

    private final String description;

    ClockState(String description) {
        this.description = description;
    }

    public String description() {
        return description;
    }
}
