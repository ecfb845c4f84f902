package dev.tercet.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets each class of a library log only a few warnings and errors a minute. ZooKeeper logs one for every bad connection,
 * so a stranger could otherwise fill the disk. The same holds for the tunnels. Public only because logback.xml names it.
 */
public final class RepeatedErrors extends Filter<ILoggingEvent> {
    static final int LINES_PER_MINUTE = 10;
    private static final long MINUTE_MS = 60_000;

    private final Map<String, Integer> linesByLogger = new HashMap<>();
    private long minute;

    @Override
    public synchronized FilterReply decide(ILoggingEvent event) {
        String logger = event.getLoggerName();
        boolean isOurs = logger.startsWith("dev.tercet.") && !logger.startsWith("dev.tercet.jvm.tunnel.");
        if (isOurs || !event.getLevel().isGreaterOrEqual(Level.WARN)) {
            return FilterReply.NEUTRAL;
        }
        if (event.getTimeStamp() / MINUTE_MS != minute) {
            minute = event.getTimeStamp() / MINUTE_MS;
            linesByLogger.clear();
        }
        return linesByLogger.merge(logger, 1, Integer::sum) > LINES_PER_MINUTE ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}
