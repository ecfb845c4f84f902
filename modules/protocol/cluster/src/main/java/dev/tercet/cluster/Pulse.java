package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * How promptly a node's machine runs what is due.
 *
 * @param delayMicros how late its sleeping threads have lately woken; 0 if that is not known
 * @param crawls whether that is far later than at its neighbours, so that another should compute beside it
 * @param shedsRoles whether it is so late that moving its lanes and feeds is worth the pause which that causes
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Pulse(long delayMicros, boolean crawls, boolean shedsRoles) {
    public static final Pulse UNKNOWN = new Pulse(0, false, false);
}
