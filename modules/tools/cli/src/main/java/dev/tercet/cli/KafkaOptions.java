package dev.tercet.cli;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches Kafka. */
final class KafkaOptions {
    @Option(names = "--bootstrap-server", paramLabel = "HOST:PORT", description = "Brokers, separated by commas.")
    private @Nullable String brokers;

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Kafka client properties, such as those for TLS and SASL.")
    private @Nullable Path config;

    /** For a command that uses Kafka only if it is given a topic. */
    void requireWith(@Nullable String topic) {
        if ((topic == null) != (brokers == null)) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "--to-kafka and --bootstrap-server go together");
        }
    }

    Map<String, String> settings() throws IOException {
        if (brokers == null) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "name the brokers with --bootstrap-server");
        }
        Properties properties = new Properties();
        if (config != null) {
            try (Reader in = Files.newBufferedReader(config)) {
                properties.load(in);
            }
        }
        properties.setProperty("bootstrap.servers", brokers);
        return properties.stringPropertyNames().stream()
                .collect(Collectors.toMap(name -> name, properties::getProperty));
    }
}
