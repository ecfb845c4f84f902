package dev.tercet.cli;

import dev.tercet.api.Moment;
import dev.tercet.client.TercetClient;
import picocli.CommandLine.Mixin;

/** A command that asks one question and prints the answer. */
abstract class Question<T> implements Runnable {
    @Mixin
    private Target target;

    @Mixin
    private When when;

    @Mixin
    private Output output;

    abstract T ask(TercetClient client, Moment moment);

    abstract String describe(T answer);

    @Override
    public final void run() {
        T answer = target.ask(client -> ask(client, when.moment()));
        output.print(answer, () -> describe(answer));
    }
}
