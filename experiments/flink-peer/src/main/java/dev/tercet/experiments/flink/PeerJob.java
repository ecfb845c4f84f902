package dev.tercet.experiments.flink;

import dev.tercet.experiments.core.Longs;
import dev.tercet.experiments.core.Recording;
import dev.tercet.experiments.core.Result;
import dev.tercet.model.Edges;
import dev.tercet.model.Numbers;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;

/**
 * {@code PeerJob FILE PARALLELISM [OPTION=VALUE]...}: reads, dedupes by edge, closes wedges in colour slices, and keeps
 * totals by subscriber, in a Flink cluster inside this process. The clock starts at the first record.
 */
public final class PeerJob {
    private static final int KEY_GROUPS = 128;
    private static final List<String> OPTIONS = List.of(
            "pipeline.max-parallelism=" + KEY_GROUPS,
            "pipeline.object-reuse=true",
            "execution.buffer-timeout.interval=10ms",
            "state.backend.type=hashmap",
            "restart-strategy.type=none",
            "taskmanager.memory.network.min=64m",
            "taskmanager.memory.network.max=64m",
            "rest.bind-address=localhost",
            "rest.bind-port=0");

    /** The first and the last operator share this process, and with it the clock. */
    private static volatile Result result;

    private PeerJob() {}

    public static void main(String[] args) throws Exception {
        Recording recording = new Recording(args[0]);
        int parallelism = Integer.parseInt(args[1]);
        Configuration configuration = new Configuration();
        Stream.concat(OPTIONS.stream(), Stream.of(args).skip(2))
                .map(option -> option.split("=", 2))
                .forEach(option -> configuration.setString(option[0], option[1]));
        StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(1, configuration);
        WatermarkStrategy<Long> epochs =
                WatermarkStrategy.<Long>forGenerator(_ -> new EveryEpoch()).withTimestampAssigner((epoch, _) -> epoch);
        DataStream<long[]> stream = environment
                .fromSource(
                        new DataGeneratorSource<Long>(epoch -> epoch, recording.epochs(), Types.LONG), epochs, "epochs")
                .flatMap(new Read(args[0], parallelism), Stage.MESSAGE);
        stream = then(stream, new Dedupe(parallelism), parallelism);
        stream = then(stream, new Slice(parallelism), parallelism);
        stream = then(stream, new Totals(new Longs(), recording.epochs() - 1), parallelism);
        then(stream, new Report(new long[1], recording.epochs()), 1);
        environment.execute("triangles");
    }

    /** Gives each subtask exactly one key, so that the load is even. */
    private static DataStream<long[]> then(DataStream<long[]> stream, Step step, int parallelism) {
        int[] keys = new int[parallelism];
        for (int subtask = 0; subtask < parallelism; subtask++) {
            while (KeyGroupRangeAssignment.assignKeyToParallelOperator(keys[subtask], KEY_GROUPS, parallelism)
                    != subtask) {
                keys[subtask]++;
            }
        }
        return stream.keyBy(message -> keys[(int) message[Batch.RECEIVER]], Types.INT)
                .process(new Stage(step, stream.getParallelism()), Stage.MESSAGE)
                .setParallelism(parallelism);
    }

    private static final class EveryEpoch implements WatermarkGenerator<Long> {
        @Override
        public void onEvent(Long epoch, long timestamp, WatermarkOutput output) {
            output.emitWatermark(new Watermark(timestamp));
        }

        @Override
        public void onPeriodicEmit(WatermarkOutput output) {}
    }

    private record Read(String file, int parallelism) implements FlatMapFunction<Long, long[]> {
        @Override
        public void flatMap(Long epoch, Collector<long[]> out) {
            if (epoch == 0) {
                result = new Result();
            }
            Edges records = new Recording(file).epoch(epoch);
            Batch[] batches = Batch.several(parallelism);
            for (int i = 0; i < records.size(); i++) {
                long edge = 31 * records.first(i) + records.second(i);
                batches[Numbers.part(edge, 0, parallelism)].add(records.first(i), records.second(i));
            }
            for (int receiver = 0; receiver < parallelism; receiver++) {
                out.collect(batches[receiver].message(receiver, 0));
            }
        }
    }

    private record Report(long[] credits, int epochs) implements Step {
        @Override
        public void run(long epoch, int self, List<long[]> messages, Consumer<long[]> out) throws IOException {
            long fingerprint = 0;
            for (long[] message : messages) {
                credits[0] += message[Batch.PAIRS];
                fingerprint += message[Batch.PAIRS + 1];
            }
            result.epoch(credits[0] / 3);
            if (epoch == epochs - 1) {
                result.print("flink", (long) epochs * Recording.EPOCH_RECORDS, fingerprint, 0);
            }
        }

        @Override
        public Step copy() {
            return new Report(credits.clone(), epochs);
        }
    }
}
