package dev.tercet.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tercet.api.Moment;
import dev.tercet.api.Role;
import dev.tercet.client.TercetClient;
import dev.tercet.http.TokenIssuer;
import dev.tercet.local.ClusterOptions;
import dev.tercet.local.LocalCluster;
import dev.tercet.model.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Single sign-on in Chromium over TLS, against the certified provider in the npm package oidc-provider. */
class SignInTest {
    private static final Path PROVIDER = Path.of("provider");

    @TempDir
    Path folder;

    private Path authority;

    @Test
    void groupsGiveRolesAndALeaverLosesAccess() throws Exception {
        assumeTrue(
                Browser.isInstalled() && Files.exists(PROVIDER.resolve("node_modules")),
                "it needs Chromium, and `npm ci` in modules/verify/e2e/provider");
        Path users = Files.writeString(folder.resolve("users.json"), """
                {"kari": ["staff", "fraud"], "o'nils": ["fraud", "platform"], "ola": ["staff"]}""");
        try (LocalCluster cluster = LocalCluster.up(
                        folder.resolve("cluster"),
                        Clique.threeSites(),
                        ClusterOptions.OWNED.withNodesPerSite(1).withTls());
                Browser browser = new Browser(folder)) {
            authority = Path.of(cluster.describe().ca());
            String console =
                    cluster.client().nodes().getFirst().url().resolve("/").toString();
            try (Program provider =
                    Program.run(folder, Map.of(), "node", PROVIDER.resolve("provider.mjs"), console, users)) {
                provider.awaitOutput(" is up");
                configure(cluster, provider.out().replaceAll("(?s).*issuer (\\S+) is up.*", "$1"), browser, console);

                browser.open(console + "#number=4791234567");
                signIn(browser, "kari", true);
                browser.awaitText("#me", "kari");
                assertThat(browser.address()).isEqualTo(console + "#number=4791234567");
                TercetClient kari = clientOf(browser, console);
                assertThat(kari.count(Moment.LATEST).edges()).isZero();
                assertThatThrownBy(kari::tokens).hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);

                cluster.client().revoke("kari@example.com", true);
                browser.awaitText("#sign-in-problem", "revoked");
                // The provider counts in seconds, and the cluster's time may be two ahead.
                Thread.sleep(3_000);
                signIn(browser, "kari", false);
                browser.awaitText("#me", "kari");
                assertThat(renewNow(browser)).isEqualTo(true);
                assertThat(clientOf(browser, console).count(Moment.LATEST).edges())
                        .isZero();

                Files.writeString(users, Files.readString(users).replace("kari", "gone"));
                browser.run(
                        "sessionStorage.company = JSON.stringify({...JSON.parse(sessionStorage.company), renewAt: 0})");
                browser.awaitText("#sign-in-problem", "Your sign-in has ended", "invalid_grant");

                try (Browser other = new Browser(folder)) {
                    other.open(console + "?code=forged&state=forged");
                    other.awaitText("#sign-in-problem", "not begun in this tab");
                    signIn(other, "ola", true);
                    other.awaitText("#sign-in-problem", "in no group that has a role");
                    signIn(other, "o'nils", true);
                    other.awaitText("#me", "ou0027nils");
                    assertThat(clientOf(other, console).tokens()).isNotEmpty();

                    Thread.sleep(2_000); // The cluster's time may be that far behind the sign-in.
                    // The page is left, so that it does not sign out before it has renewed.
                    other.open(console + "livez");
                    assertThat(renewNow(other)).isEqualTo(true);
                    String newest = TokenIssuer.load(cluster.directory().resolve("secrets"))
                            .issue("root", Role.OPERATOR)
                            .token();
                    TercetClient.of(List.of(URI.create(console)), newest, authority)
                            .withPatience(Duration.ofMinutes(2))
                            .revokeOlder(false);
                    Thread.sleep(1_000);
                    assertThatThrownBy(clientOf(other, console)::tokens).hasMessageContaining("revoked");
                    assertThat((String) other.run("""
                            const body = JSON.stringify({refresh_token: JSON.parse(sessionStorage.company).refresh_token});
                            return fetch('/v1/sign-in', {method: 'POST', body}).then(reply => reply.text())""")).contains("revoked").doesNotContain("session");
                }
            }
        }
    }

    /** The node is running, and takes the file up by itself. */
    private static void configure(LocalCluster cluster, String issuer, Browser browser, String console)
            throws IOException {
        try (Stream<Path> files = Files.walk(cluster.directory().resolve("run"), 2)) {
            for (Path key : files.filter(file -> file.endsWith("token.pub")).toList()) {
                Files.writeString(key.resolveSibling("sign-in.json"), """
                        {"issuer": "%s", "client_id": "tercet", "client_secret": "for-the-test",
                         "roles": {"fraud": "analyst", "platform": "operator"}}""".formatted(issuer));
            }
        }
        browser.open(console);
        browser.run("""
                return (async () => {
                  while (!(await (await fetch('/v1/sign-in', {method: 'POST'})).json()).enabled) {
                    await new Promise(later => setTimeout(later, 200));
                  }
                })()""");
    }

    private static void signIn(Browser browser, String user, boolean mustConsent) {
        browser.click("#company");
        browser.paste("input[name=login]", user);
        browser.enter("input[name=password]", "any");
        if (mustConsent) {
            browser.awaitCount("input[value=consent]", 1);
            browser.click("button.login-submit");
        }
    }

    /** Returns whether the next renewal is due within half of 15 minutes, although the provider's tokens last an hour. */
    private static Object renewNow(Browser browser) {
        return browser.run("""
                sessionStorage.company = JSON.stringify({...JSON.parse(sessionStorage.company), renewAt: 0});
                return import('/company.js').then(company => company.renewIfDue()).then(() => {
                  const left = JSON.parse(sessionStorage.company).renewAt - Date.now();
                  return left > 300_000 && left <= 450_000;
                })""");
    }

    private TercetClient clientOf(Browser browser, String console) {
        return TercetClient.of(
                        List.of(URI.create(console)), (String) browser.run("return sessionStorage.token"), authority)
                .withPatience(Duration.ofMinutes(2));
    }
}
