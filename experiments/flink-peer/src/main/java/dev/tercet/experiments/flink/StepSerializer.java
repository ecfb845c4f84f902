package dev.tercet.experiments.flink;

import java.io.IOException;
import org.apache.flink.api.common.typeutils.SimpleTypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.TypeSerializerSingleton;
import org.apache.flink.api.java.typeutils.runtime.DataInputViewStream;
import org.apache.flink.api.java.typeutils.runtime.DataOutputViewStream;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.util.InstantiationUtil;

/** Lets Flink checkpoint a {@link Step}. Java serialization writes primitive arrays in bulk. */
public final class StepSerializer extends TypeSerializerSingleton<Step> {
    public static final class Snapshot extends SimpleTypeSerializerSnapshot<Step> {
        public Snapshot() {
            super(StepSerializer::new);
        }
    }

    @Override
    public boolean isImmutableType() {
        return false;
    }

    @Override
    public Step createInstance() {
        return null;
    }

    @Override
    public int getLength() {
        return -1;
    }

    @Override
    public Step copy(Step step) {
        return step.copy();
    }

    @Override
    public Step copy(Step step, Step reuse) {
        return step.copy();
    }

    @Override
    public void copy(DataInputView in, DataOutputView out) throws IOException {
        serialize(deserialize(in), out);
    }

    @Override
    public void serialize(Step step, DataOutputView out) throws IOException {
        InstantiationUtil.serializeObject(new DataOutputViewStream(out), step);
    }

    @Override
    public Step deserialize(DataInputView in) throws IOException {
        try {
            return InstantiationUtil.deserializeObject(new DataInputViewStream(in), Step.class.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw new IOException(e);
        }
    }

    @Override
    public Step deserialize(Step reuse, DataInputView in) throws IOException {
        return deserialize(in);
    }

    @Override
    public TypeSerializerSnapshot<Step> snapshotConfiguration() {
        return new Snapshot();
    }
}
