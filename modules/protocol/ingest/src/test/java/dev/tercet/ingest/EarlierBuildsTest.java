package dev.tercet.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.model.Build;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlierBuildsTest {
    /** The first builds of format 6 read receipts up to version 2, and refuse only a cluster of another format. */
    @Test
    void theFirstBuildsOfFormat6ReadOurReceiptsOrRefuseOurFormat() {
        byte version = Receipts.encode(List.of())[0];
        assertThat(List.of(version <= 2, Build.FORMAT > 6))
                .as("the first builds of format 6 can read these receipts, or refuse this format")
                .contains(true);
    }
}
