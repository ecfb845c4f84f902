import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates a topic, and deals a file's lines out to its partitions: BROKER TOPIC PARTITIONS FILE. */
void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "max.in.flight.requests.per.connection", 1);
    int partitions = Integer.parseInt(arguments[2]);
    try (Admin admin = Admin.create(settings)) {
        admin.createTopics(List.of(new NewTopic(arguments[1], partitions, (short) 1))).all().get();
    }
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
            BufferedReader lines = Files.newBufferedReader(Path.of(arguments[3]))) {
        int sent = 0;
        for (String line; (line = lines.readLine()) != null; ) {
            producer.send(new ProducerRecord<>(arguments[1], sent++ % partitions, null, line));
        }
    }
}
