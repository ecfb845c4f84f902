package dev.tercet.experiments.flink;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Runs a {@link Step} as keyed state, with one key a subtask. Event time is the epoch, and an epoch's messages are
 * handed over in sender order once it is complete, so that all slices see the edges in one order.
 */
final class Stage extends KeyedProcessFunction<Integer, long[], long[]> {
    static final TypeInformation<long[]> MESSAGE = PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO;

    private final Step initial;
    private final int senders;
    private transient MapState<Long, long[]> waiting;
    private transient ValueState<Step> state;

    Stage(Step initial, int senders) {
        this.initial = initial;
        this.senders = senders;
    }

    @Override
    public void open(OpenContext context) {
        waiting = getRuntimeContext().getMapState(new MapStateDescriptor<>("waiting", Types.LONG, MESSAGE));
        state = getRuntimeContext().getState(new ValueStateDescriptor<>("step", new StepSerializer()));
    }

    @Override
    public void processElement(long[] message, Context context, Collector<long[]> out) throws Exception {
        waiting.put(context.timestamp() * senders + message[Batch.SENDER], message);
        context.timerService().registerEventTimeTimer(context.timestamp());
    }

    @Override
    public void onTimer(long epoch, OnTimerContext context, Collector<long[]> out) throws Exception {
        List<long[]> messages = new ArrayList<>();
        for (long key = epoch * senders; key < (epoch + 1) * senders; key++) {
            messages.add(waiting.get(key));
            waiting.remove(key);
        }
        if (state.value() == null) {
            state.update(initial.copy());
        }
        state.value().run(epoch, (int) messages.getFirst()[Batch.RECEIVER], messages, out::collect);
    }
}
