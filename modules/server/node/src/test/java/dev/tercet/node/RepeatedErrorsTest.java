package dev.tercet.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.joran.spi.JoranException;
import ch.qos.logback.core.spi.FilterReply;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatedErrorsTest {
    private static final String LEADER = "org.apache.zookeeper.server.quorum.LearnerHandler";

    @Test
    void aNodesLogTakesOnlyAFewOfALibrarysErrorsEachMinute() throws JoranException {
        LoggerContext context = new LoggerContext();
        JoranConfigurator configurator = new JoranConfigurator();
        configurator.setContext(context);
        configurator.doConfigure(Node.class.getResource("/logback.xml"));
        Appender<ILoggingEvent> log = context.getLogger("ROOT").getAppender("stderr");

        assertThat(takenOf100(log, LEADER, 0)).isEqualTo(10);
        assertThat(takenOf100(log, "org.apache.bookkeeper.bookie.Journal", 0)).isEqualTo(10);
        assertThat(takenOf100(log, Node.class.getName(), 0)).isEqualTo(100);
        assertThat(takenOf100(log, LEADER, 60_000)).isEqualTo(10);
    }

    private static long takenOf100(Appender<ILoggingEvent> log, String logger, long millis) {
        LoggingEvent event = new LoggingEvent();
        event.setLoggerName(logger);
        event.setLevel(Level.ERROR);
        event.setTimeStamp(millis);
        return IntStream.range(0, 100)
                .filter(_ -> log.getFilterChainDecision(event) != FilterReply.DENY)
                .count();
    }
}
