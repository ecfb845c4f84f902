package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Locale;

/** Whether a node wants work that a neighbour could do. One that is not fit still does whatever no other node takes. */
@JsonFormat(shape = JsonFormat.Shape.NUMBER)
public enum Fitness {
    FIT,
    /** It has held its teams up, by taking much longer than its neighbours for the same work. */
    SLOW,
    /** It has been told to stop. */
    STOPPING,

    /** Only builds before format 11 say this, of a slow node that keeps its work. */
    SLOW_BUT_WARM;

    /** The word for it among a node's roles. */
    public String role() {
        return (this == SLOW_BUT_WARM ? SLOW : this).name().toLowerCase(Locale.ROOT);
    }

    boolean givesWorkAway() {
        return this == SLOW || this == STOPPING;
    }
}
