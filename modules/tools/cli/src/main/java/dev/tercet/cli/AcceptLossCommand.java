package dev.tercet.cli;

import dev.tercet.api.Operations;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "accept-loss", description = "Let a lane go on without acknowledged batches of which no copy is left.")
final class AcceptLossCommand implements Runnable {
    private static final Pattern LANE = Pattern.compile("(.+)/(\\d{1,4})");

    @Mixin
    private Target target;

    @Mixin
    private Output output;

    @Parameters(paramLabel = "LANE", description = "As status names it, such as oslo/0.")
    private String lane;

    @Override
    public void run() {
        Matcher name = LANE.matcher(lane);
        if (!name.matches()) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "a lane is named like oslo/0");
        }
        Operations.LostStamps lost = target.client().acceptLoss(name.group(1), Integer.parseInt(name.group(2)));
        output.print(
                lost,
                () -> "Lane " + lane + " goes on. Its batches and erasures with stamps after " + lost.after()
                        + ", through " + lost.through() + ", are lost: send them again."
                        + " `tercet erasures` counts the erasures among them. Export their list again."
                        + " See tercet status too, since more of the lane may be lost.");
    }
}
