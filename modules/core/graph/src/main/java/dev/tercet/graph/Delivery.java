package dev.tercet.graph;

import java.util.List;

/** Opens one round's messages to a group, and deals their items to the {@link Inbox}es of its strands. */
final class Delivery {
    final Entries hubPairs = new Entries();

    final boolean needsRound;

    /** The most that any sender has said. */
    Pass.Backlog backlog = Pass.Backlog.NONE;

    /** A missing, repeated or stale message would miscount, so each one must be exactly the one that is due. */
    Delivery(ShardGroup group, HalfEpoch half, int round, List<Message> received, Strands strands, Parcel moves) {
        if (received.size() != group.grouping.groups()) {
            throw new IllegalArgumentException("a round needs one message from each group");
        }
        int items = 0;
        boolean more = false;
        for (int sender = 0; sender < received.size(); sender++) {
            Message message = received.get(sender);
            if (!message.half.equals(half)
                    || message.round != round
                    || message.sender != sender
                    || message.receiver != group.index) {
                throw new IllegalArgumentException(
                        "expected group " + sender + "'s message for round " + round + " of " + half);
            }
            items += message.items;
            more |= message.needsRound;
        }
        needsRound = more;
        int count = strands.all().size();
        for (Strand strand : strands.all()) {
            strand.inbox = new Inbox(received, count == 1 ? items : items / count * 9 / 8);
        }
        received.forEach(message -> deal(message, strands, moves));
    }

    private void deal(Message message, Strands strands, Parcel moves) {
        for (int item = 0; item < message.items; item++) {
            long key = message.nearKey(item);
            int kind = message.kind(item);
            if (kind == Message.HUB_PAIR) {
                hubPairs.add(key, message.farEnd(item));
            } else if (kind == Message.MOVE) {
                boolean hasValue = item + 1 < message.items && message.kind(item + 1) == Message.VALUE;
                moves.add(key, message.farEnd(item), hasValue ? message.farEnd(item + 1) : Value.NONE);
            } else if (kind == Message.DUE) {
                backlog = message.farEnd(item) > 0 || backlog == Pass.Backlog.MORE
                        ? Pass.Backlog.MORE
                        : Pass.Backlog.TAKEN;
            } else if (kind == Message.RECORD) {
                strands.of(key).inbox.records.add(key, message.farEnd(item));
            } else if (kind != Message.VALUE) {
                strands.of(key).inbox.add(message, key, message.farEnd(item), kind);
            }
        }
    }
}
