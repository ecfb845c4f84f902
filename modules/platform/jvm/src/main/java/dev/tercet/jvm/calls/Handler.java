package dev.tercet.jvm.calls;

import dev.tercet.platform.Rpc;
import dev.tercet.platform.Scope;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * How one kind of request is served.
 *
 * @param scope in which its tasks run
 */
record Handler<Q, R>(Scope scope, Rpc<Q, R> rpc, boolean isStream, BiConsumer<Q, Consumer<R>> body) {}
