package dev.tercet.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Whether a replica of a graph computes its epochs, and how long that takes. The times add up from the replica's start,
 * and are 0 while it does not lead.
 *
 * @param busyMillis its time with an epoch at hand, which includes the waits for its team
 * @param ownMillis the share of that in which it worked itself
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Lead(Role role, long busyMillis, long ownMillis) {
    public static final Lead NONE = new Lead(Role.NONE, 0, 0);

    @JsonFormat(shape = JsonFormat.Shape.NUMBER)
    public enum Role {
        /** It copies from another replica. */
        NONE,
        /** It computes, but its site's tallies should not wait for it. */
        LAGGING,
        /** It computes for its own site. */
        OWN_SITE,
        /** It also asks the duty's shadow site to copy its epochs, and not to compute them again. */
        BOTH_SITES
    }

    public boolean leads() {
        return role != Role.NONE;
    }
}
