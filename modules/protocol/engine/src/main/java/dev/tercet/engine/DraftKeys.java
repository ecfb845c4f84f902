package dev.tercet.engine;

import dev.tercet.cluster.Document;
import dev.tercet.cluster.Membership;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys to the drafts of backups. No erasure reaches the disk on which a failed backup has left its drafts, so they are
 * made worthless by forgetting their key.
 */
record DraftKeys(Platform platform, Membership membership) {
    private static final Logger LOG = LoggerFactory.getLogger(DraftKeys.class);

    /** One takes under 200 bytes, and a backup needs one for each machine. */
    private static final int MAX_KEYS = 4_000;

    /** @param until the last watermark at which its drafts can be continued */
    record Key(String folder, String key, long until) {}

    record Kept(List<Key> keys) {}

    /** See {@link dev.tercet.api.Operations#keepDraftKey}. */
    String keep(String folder, String proposed) {
        long until = membership.state().watermarkMillis()
                + 1_000L * membership.state().record().settings().historyS();
        Kept kept = document().change(old -> {
            List<Key> keys = new ArrayList<>(unexpired(old));
            Key own = keys.stream()
                    .filter(key -> key.folder.equals(folder))
                    .findAny()
                    .orElse(new Key(folder, proposed, until));
            keys.remove(own);
            if (keys.size() >= MAX_KEYS) {
                throw new TercetException(
                        ErrorCode.CONFLICT, "a cluster keeps the keys of at most " + MAX_KEYS + " backup commands");
            }
            keys.add(new Key(folder, own.key, Math.max(own.until, until)));
            return new Kept(keys);
        });
        return kept.keys.getLast().key;
    }

    /** Takes expired keys out of the registry, also if no backup ever asks again. */
    void run() {
        while (true) {
            long erasureS = membership.state().record().settings().erasureS();
            platform.scheduler().sleep(platform.tuning().forgetting().purgeMillis(erasureS));
            try {
                if (membership.peers().isSiteLeader()) {
                    document().change(old -> new Kept(unexpired(old)));
                }
            } catch (TercetException e) {
                LOG.debug("Could not forget the keys of old drafts: {}", e.getMessage());
            }
        }
    }

    private List<Key> unexpired(Kept kept) {
        return kept.keys.stream()
                .filter(key -> key.until >= membership.state().watermarkMillis())
                .toList();
    }

    private Document<Kept> document() {
        return new Document<>(platform, "draft-keys", Kept.class, new Kept(List.of()));
    }
}
