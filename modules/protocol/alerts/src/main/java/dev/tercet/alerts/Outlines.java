package dev.tercet.alerts;

import dev.tercet.model.TercetException;
import dev.tercet.platform.Platform;
import dev.tercet.platform.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outlines for which the heap has no room, each in a file beside its page. One that is missing or damaged is made again.
 *
 * <pre>
 * file = hash of the rest: 8 | outline
 * </pre>
 */
record Outlines(Platform platform, PageFiles files) {
    private static final Logger LOG = LoggerFactory.getLogger(Outlines.class);
    private static final String ENDING = ".outline-1";

    Map<PageName, Page.Outline> read(List<PageName> names) {
        Map<PageName, Page.Outline> found = new HashMap<>();
        if (!names.isEmpty()) {
            List<byte[]> stored = files.readBeside(names, ENDING);
            List<Optional<Page.Outline>> intact = platform.scheduler()
                    .offload(() -> stored.stream().map(Outlines::decode).toList());
            for (int i = 0; i < names.size(); i++) {
                PageName name = names.get(i);
                found.put(name, intact.get(i).orElseGet(() -> saved(name, fromPage(name))));
            }
        }
        return found;
    }

    Page.Outline fromPage(PageName name) {
        return files.decode(name, Page.class).outline();
    }

    Page.Outline saved(PageName name, Page.Outline outline) {
        byte[] body = Wire.encode(outline);
        try {
            files.saveBeside(
                    name,
                    ENDING,
                    ByteBuffer.allocate(Long.BYTES + body.length)
                            .putLong(PageName.hashOf(body))
                            .put(body)
                            .array());
        } catch (TercetException e) {
            LOG.debug("Could not save the outline of page {}: {}", name.text(), e.getMessage());
        }
        return outline;
    }

    private static Optional<Page.Outline> decode(byte[] file) {
        byte[] body = Arrays.copyOfRange(file, Math.min(Long.BYTES, file.length), file.length);
        boolean isIntact = body.length > 0 && ByteBuffer.wrap(file).getLong() == PageName.hashOf(body);
        return isIntact ? Optional.of(Wire.decode(body, Page.Outline.class)) : Optional.empty();
    }
}
