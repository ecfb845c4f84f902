package dev.tercet.ingest;

import dev.tercet.platform.Scheduler;
import dev.tercet.platform.tuning.IngestTuning;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Says where a batch that was saved slowly has spent its time. It writes a line only now and then, and counts the rest. */
final class SlowBatches {
    /** One batch's way. */
    final class Timing {
        private final Map<String, Long> millisByStage = new LinkedHashMap<>();
        private final long begunMillis;
        private long stageBegunMillis;

        private Timing(long begunMillis) {
            this.begunMillis = begunMillis;
            stageBegunMillis = begunMillis;
        }

        /** All the time since the last stage ended belongs to this one. */
        void ended(String stage) {
            long nowMillis = scheduler.monotonicMillis();
            if (nowMillis > stageBegunMillis) {
                millisByStage.merge(stage, nowMillis - stageBegunMillis, Long::sum);
            }
            stageBegunMillis = nowMillis;
        }

        /** To be called once the last stage has ended. */
        void saved(int records) {
            long tookMillis = stageBegunMillis - begunMillis;
            if (tookMillis <= tuning.slowBatchMillis) {
                return;
            }
            if (stageBegunMillis < quietUntilMillis) {
                unreported++;
                return;
            }
            String stages = millisByStage.entrySet().stream()
                    .map(stage -> stage.getValue() + " ms " + stage.getKey())
                    .collect(Collectors.joining(", "));
            log.accept("A batch of " + records + " records took " + tookMillis + " ms " + place + ": " + stages
                    + (unreported == 0 ? "" : ". Other slow batches since the last such line: " + unreported));
            quietUntilMillis = stageBegunMillis + tuning.slowBatchLineMillis;
            unreported = 0;
        }
    }

    private final Scheduler scheduler;
    private final IngestTuning tuning;
    private final String place;
    private final Consumer<String> log;
    private long quietUntilMillis = Long.MIN_VALUE;
    private long unreported;

    SlowBatches(Scheduler scheduler, IngestTuning tuning, String place, Consumer<String> log) {
        this.scheduler = scheduler;
        this.tuning = tuning;
        this.place = place;
        this.log = log;
    }

    /** @param spentMillis in the first stage so far */
    Timing begin(long spentMillis) {
        return new Timing(scheduler.monotonicMillis() - spentMillis);
    }
}
