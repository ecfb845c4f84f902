package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AuditWriterTest {
    @Test
    void closingWaitsForALateLineAndRefusesFurtherOnes() {
        AuditWriter writer = new AuditWriter();
        CompletableFuture<Void> disk = new CompletableFuture<>();
        AtomicBoolean isWritten = new AtomicBoolean();
        writer.report(() -> {
            disk.join();
            isWritten.set(true);
        });

        var _ = disk.completeOnTimeout(null, 100, TimeUnit.MILLISECONDS);
        writer.close();

        assertThat(isWritten).isTrue();
        assertThatThrownBy(() -> writer.require(() -> {})).hasMessageContaining("cannot write its audit log");
    }
}
