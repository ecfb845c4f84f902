package dev.tercet.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.tercet.api.Role;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.Json;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code sign-in.json} in a secrets folder, which docs/security.md explains.
 *
 * @param roles by the provider's name for a group
 * @param otherAudiences those that the provider adds to this application's tokens, if it does not name their holder
 */
record SignInSettings(
        String issuer,
        String clientId,
        @Nullable String clientSecret,
        Map<String, Role> roles,
        String scope,
        String nameClaim,
        String groupsClaim,
        Set<String> otherAudiences) {
    static final String FILE = "sign-in.json";

    SignInSettings {
        if (issuer == null || clientId == null || roles == null || roles.isEmpty()) {
            throw new IllegalArgumentException("it needs issuer, client_id and roles");
        } else if (!issuer.matches("https://.+|http://(127\\.[0-9.]+|localhost)(:\\d+)?(/.*)?")) {
            throw new IllegalArgumentException("the issuer must be an https URL");
        } else if (!EnumSet.of(Role.ANALYST, Role.OPERATOR).containsAll(roles.values())) {
            throw new IllegalArgumentException("a group's role is analyst or operator");
        }
        scope = Objects.requireNonNullElse(scope, "openid profile");
        nameClaim = Objects.requireNonNullElse(nameClaim, "preferred_username");
        groupsClaim = Objects.requireNonNullElse(groupsClaim, "groups");
        otherAudiences = Objects.requireNonNullElse(otherAudiences, Set.of());
    }

    static Optional<SignInSettings> read(Path secrets) throws IOException {
        Path file = secrets.resolve(FILE);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        try {
            return Optional.ofNullable(Json.MAPPER
                    .readerFor(SignInSettings.class)
                    .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(Files.readAllBytes(file)));
        } catch (JsonProcessingException e) {
            String why = e.getCause() instanceof IllegalArgumentException mistake
                    ? mistake.getMessage()
                    : e.getOriginalMessage();
            throw new TercetException(ErrorCode.BAD_REQUEST, "cannot use " + file + ": " + why);
        }
    }
}
