package dev.tercet.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.pattern.ClassicConverter;
import ch.qos.logback.classic.spi.ILoggingEvent;
import dev.tercet.fakes.World;
import org.slf4j.LoggerFactory;

/** Begins each log line with the virtual time, the node and the task. Logging is off except in a replay. */
public final class VirtualLog extends ClassicConverter {
    private static final ThreadLocal<World> WORLD = new ThreadLocal<>();

    static void follow(World world) {
        WORLD.set(world);
    }

    static void setLevel(Level level) {
        ((LoggerContext) LoggerFactory.getILoggerFactory())
                .getLogger("dev.tercet")
                .setLevel(level);
    }

    @Override
    public String convert(ILoggingEvent event) {
        World world = WORLD.get();
        return world == null ? "" : "%7d [%s]".formatted(world.elapsedMillis(), world.whoRuns());
    }
}
