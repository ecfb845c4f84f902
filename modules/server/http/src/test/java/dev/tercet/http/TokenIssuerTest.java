package dev.tercet.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenIssuerTest {
    @TempDir
    private Path folder;

    @Test
    void onlyTokensThatAreSignedAfterAnOperatorsNameItsIssue() throws IOException {
        Token before = sign(Role.ANALYST);
        Token own = sign(Role.OPERATOR);
        List<Token> after = List.of(sign(Role.ANALYST), sign(Role.OPERATOR), sign(Role.INGEST));

        assertThat(before.issues()).isEmpty();
        assertThat(own.beginsAnIssue()).isTrue();
        assertThat(after).allMatch(token -> token.issues().contains(own.id()));
    }

    @Test
    void aTokenNamesOnlyTheLatestIssues() throws IOException {
        for (int issue = 0; issue < 100; issue++) {
            TokenIssuer.loadOrCreate(folder).adopt("issue-" + issue);
        }

        assertThat(sign(Role.ANALYST).issues()).hasSize(Token.MAX_ISSUES).endsWith("issue-99");
    }

    /** Each time with a new issuer, as each command has. */
    private Token sign(Role role) throws IOException {
        String bearer = TokenIssuer.loadOrCreate(folder).issue("nils", role).token();
        return Tokens.load(folder).verify(bearer);
    }
}
