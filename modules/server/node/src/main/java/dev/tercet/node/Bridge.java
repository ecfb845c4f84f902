package dev.tercet.node;

import dev.tercet.api.Answers;
import dev.tercet.api.Ingest;
import dev.tercet.api.Operations;
import dev.tercet.api.Status;
import dev.tercet.http.Backend;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Scope;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Carries calls from HTTP threads into the protocol's tasks. Until it is opened, every call fails with NOT_READY. */
final class Bridge {
    private record Side(Scope scope, Backend backend) {}

    private final UnaryOperator<Status> amendStatus;
    private volatile Side inside;

    Bridge(UnaryOperator<Status> amendStatus) {
        this.amendStatus = amendStatus;
    }

    void open(Scope scope, Backend backend) {
        inside = new Side(scope, backend);
    }

    Backend outside() {
        return new Backend(
                face(Ingest.class, Backend::ingest),
                face(Answers.class, Backend::answers),
                face(Operations.class, Backend::operations));
    }

    private <T> T face(Class<T> type, Function<Backend, T> service) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Side side = inside;
                    if (side == null) {
                        throw new TercetException(
                                ErrorCode.NOT_READY, "this node is starting, or waiting for a majority of the sites");
                    }
                    Supplier<Object> call = () -> invoke(service.apply(side.backend()), method, arguments);
                    // Asked for every request, and documented as safe from any thread.
                    Object result = method.getName().equals("isRevoked") ? call.get() : inTask(side.scope(), call);
                    return result instanceof Status status ? amendStatus.apply(status) : result;
                }));
    }

    private static Object inTask(Scope scope, Supplier<Object> call) throws Throwable {
        try {
            return scope.async(call).get();
        } catch (ExecutionException e) {
            // A closing scope says NOT_READY even for a task that had begun, and for a batch that would mean "refused".
            throw scope.isClosed() ? stopping() : e.getCause();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw stopping();
        }
    }

    private static TercetException stopping() {
        return new TercetException(ErrorCode.NO_REPLY, "this node is stopping");
    }

    private static Object invoke(Object service, Method method, Object[] arguments) {
        try {
            return method.invoke(service, arguments);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw (RuntimeException) e.getCause();
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
