package dev.tercet.closing;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tercet.model.Part;
import dev.tercet.platform.Rpc;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader of one part to stream its messages for another part of the same duty.
 *
 * @param receiver the index of the part that asks
 * @param node where that part's leader runs
 * @param calls whether it asks a spare to join, since the part's leader is overdue
 */
record Listen(
        Part sender,
        int receiver,
        String node,
        Round after,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean calls) {
    static final Rpc<Listen, Letter> RPC = new Rpc<>("graph.listen", Listen.class, Letter.class);

    /** @param round null in a heartbeat, which shows that a stream with nothing to carry still works */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Letter(@Nullable Round round, byte[] body) {
        static final Letter HEARTBEAT = new Letter(null, new byte[0]);
    }
}
