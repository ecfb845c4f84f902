package dev.tercet.cli;

import dev.tercet.api.Alerts;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "webhook", description = "Show or set the address to which the cluster posts each new alert.")
final class WebhookCommand implements Runnable {
    // A webhook brings alerts to people who are not watching the console; in one run it had them 7 to 17 s after a
    // ring's last edge (journal/alert-ranking.md). It is off because only the operator knows the address. Set it when
    // you have a receiver that may see alerts and needs no signature, since messages are unsigned.
    @Parameters(arity = "0..1", paramLabel = "URL", description = "Such as a Slack incoming webhook.")
    private @Nullable String url;

    @Option(names = "--console", paramLabel = "URL", description = "The console that the messages link to.")
    private @Nullable String console;

    @Option(names = "--remove", description = "Stop posting.")
    private boolean remove;

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Override
    public void run() {
        Alerts.WebhookStatus status = remove
                ? target.client().setWebhook(null)
                : url == null
                        ? target.client().webhook()
                        : target.client().setWebhook(new Alerts.Webhook(url, console));
        output.print(
                status,
                () -> status.host() == null
                        ? "There is no webhook."
                        : "Alerts go to " + status.host() + ". " + status.waiting() + " are waiting.");
    }
}
