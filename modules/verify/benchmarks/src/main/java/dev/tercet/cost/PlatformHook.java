package dev.tercet.cost;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the constructors of {@code Platform} begin with {@code network = Agent.counted(network, bytesSent)}. */
final class PlatformHook implements ClassFileTransformer {
    private static final ClassDesc NETWORK = ClassDesc.of("dev.tercet.platform.Network");
    private static final ClassDesc SUPPLIER = ClassDesc.of("java.util.function.Supplier");

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (!"dev/tercet/platform/Platform".equals(name)) {
            return null;
        }
        return ClassFile.of().transformClass(ClassFile.of().parse(bytes), (type, member) -> {
            if (member instanceof MethodModel method && method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
                type.transformMethod(
                        method,
                        MethodTransform.transformingCode(
                                new Prologue(method.methodTypeSymbol().parameterList())));
            } else {
                type.with(member);
            }
        });
    }

    private record Prologue(List<ClassDesc> parameters) implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            int network = code.parameterSlot(parameters.indexOf(NETWORK));
            code.aload(network)
                    .aload(code.parameterSlot(parameters.indexOf(SUPPLIER)))
                    .invokestatic(
                            ClassDesc.of(Agent.class.getName()),
                            "counted",
                            MethodTypeDesc.of(NETWORK, NETWORK, SUPPLIER))
                    .astore(network);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
    }
}
