package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Golden bytes. Tokens outlive releases, and other programs read the audit log and write batches. */
class StoredFormatsTest {
    /** Its private key was thrown away. */
    private static final String PUBLIC_KEY = """
            -----BEGIN PUBLIC KEY-----
            MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAEBMmixo4IDQVUQIoKHOZ0oJSdpLMX
            OR6rKnqqdBDh6kF9x9j4BBlT05WEV7JBvF4L/wBMDGJxqyBdp9cmSu0WOQ==
            -----END PUBLIC KEY-----
            """;

    private static final String BEARER =
            "eyJhbGciOiJFUzI1NiIsInR5cCI6IkpXVCJ9.eyJpc3MiOiJ0ZXJjZXQiLCJqdGkiOiJmOGNmYWZhNmU0YTA1YjBjIiwic3V"
                    + "iIjoiZmVlZCIsInJvbGUiOiJJTkdFU1QiLCJpc3N1ZWRfbXMiOjE3OTkxMDk2MjY0NjUsImV4cCI6MTc5OTE5NjAyNiwicmV"
                    + "jb3Jkc19wZXJfZGF5Ijo1MDAwfQ.27LOxt56aFQUxwx6HSNF028s-bowCVcsvmVFTgwvhkeboaOzzMi1cbmRMUnqM8GkKOUh"
                    + "b1HlQ3Qms-9BG5eBgw";
    private static final Token CLAIMS =
            new Token("f8cfafa6e4a05b0c", "feed", Role.INGEST, 1799109626465L, 1799196026000L, 5_000L);

    @TempDir
    Path folder;

    @Test
    void aToken() throws IOException {
        Files.writeString(folder.resolve(Tokens.PUBLIC_KEY_FILE), PUBLIC_KEY);
        assertThat(Tokens.load(folder).verify(BEARER)).isEqualTo(CLAIMS);
    }

    @Test
    void aLineOfTheAuditLog() throws IOException {
        new AuditLog(folder, new AuditQuota(1, () -> 1), InstantSource.fixed(Instant.parse("2026-03-01T12:00:00.250Z")))
                .lookUp(new Token("1f", "kari", Role.ANALYST, 0, null, null), "192.0.2.1", "subscribers", List.of(47L));
        assertThat(folder.resolve("2026-03-01/kari.log"))
                .content()
                .isEqualTo("{\"time\":\"2026-03-01T12:00:00.250Z\",\"token\":\"1f\",\"name\":\"kari\","
                        + "\"client\":\"192.0.2.1\",\"action\":\"subscribers\",\"about\":[47]}\n");
    }

    @Test
    void aBinaryBatch() {
        byte[] body = HexFormat.of().parseHex("0770941d010000004e7b0e0f08000000");
        var edges = Format.BINARY.read(new ByteArrayInputStream(body), _ -> {});
        assertThat(List.of(edges.first(0), edges.second(0))).containsExactly(4791234567L, 34612345678L);
    }
}
