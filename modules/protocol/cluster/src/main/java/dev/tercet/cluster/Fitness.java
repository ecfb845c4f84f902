package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;

/** Whether a node wants work that a neighbour could do. One that is not fit still does whatever no other node takes. */
@JsonFormat(shape = JsonFormat.Shape.NUMBER)
public enum Fitness {
    FIT,
    /** It has held its teams up, by taking much longer than its neighbours for the same work. */
    SLOW,
    /** It has been told to stop. */
    STOPPING
}
