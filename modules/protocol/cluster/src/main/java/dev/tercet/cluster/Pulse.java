package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * How promptly a node's machine runs what is due.
 *
 * @param delayMicros how late its sleeping threads have lately woken; 0 if that is not known
 * @param crawls whether it has found that to be far longer than its neighbours need
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Pulse(long delayMicros, boolean crawls) {
    public static final Pulse UNKNOWN = new Pulse(0, false);
}
