package dev.tercet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.api.Role;
import dev.tercet.api.Token;
import dev.tercet.model.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RevocationTest {
    @Test
    void aTextIsListedOnceAndCoversAllThatItEverDid() {
        List<Revocation> again = List.of(
                new Revocation("nils", null),
                new Revocation("nils", 9L),
                new Revocation("nils", 7L),
                new Revocation("nils", null));
        assertThat(Revocation.merge(List.of(new Revocation("nils", 5L)), again))
                .containsExactly(new Revocation("nils", 9L));
    }

    @Test
    void aNamesMarkRisesEvenIfTheClockHasGoneBack() {
        List<Revocation> listed = List.of(Revocation.ofName("nils", 9, List.of()));
        assertThat(Revocation.merge(listed, List.of(Revocation.ofName("nils", 5, listed))))
                .containsExactly(new Revocation("nils", 9L, 10L, null));
    }

    @Test
    void aFullListLeavesRoomInTheRecordAndTakesNoNewText() {
        List<Revocation> full = IntStream.range(0, Revocation.MAX_LISTED)
                .mapToObj(number -> new Revocation("\u20ac".repeat(123) + number, Long.MAX_VALUE, Long.MAX_VALUE, null))
                .toList();
        assertThat(Json.write(full).length).isLessThan(12 << 20);
        assertThat(Revocation.merge(full, List.of(full.getFirst()))).hasSameSizeAs(full);
        assertThatThrownBy(() -> Revocation.merge(full, List.of(new Revocation("nils", 1L))))
                .hasMessageContaining("replace the token key");
    }

    @Test
    void theIdsOfUnlistedTokensAreKeptUnlessTheyFillTheList() {
        List<Revocation> full = IntStream.range(0, Revocation.MAX_LISTED)
                .mapToObj(number -> new Revocation("%016x".formatted(number), 5L))
                .toList();
        Revocation ofAll = Revocation.ofEveryToken(9, List.of("new"));
        Token own = new Token("new", "ops", Role.OPERATOR, 10, null, null, null, List.of("old", "new"));
        assertThat(full).allMatch(ofAll.makesNeedless(own, 9, full, List.of(), true));

        List<Revocation> few = full.subList(0, 4);
        List<Token> listed = List.of(
                tokenOf(few.get(0), List.of("old")), tokenOf(few.get(1), List.of("new")), tokenOf(few.get(2), null));
        assertThat(few)
                .filteredOn(ofAll.makesNeedless(own, 9, few, listed, true))
                .containsExactly(few.get(0));
    }

    private static Token tokenOf(Revocation revocation, List<String> issues) {
        return new Token(revocation.idOrName(), "nils", Role.ANALYST, 0, null, null, null, issues);
    }

    @Test
    void aSignInIsRevokedByItsNameInAnyCase() {
        assertThat(Revocation.ofName("u00e5se", 9, List.of())
                        .covers(new Token("sso-1", "u00c5se", Role.ANALYST, 5, null, null, 5L)))
                .isTrue();
        Revocation revocation = Revocation.ofName("nils@example.com", 9, List.of());
        assertThat(revocation.covers(new Token("sso-1", "Nils@example.com", Role.ANALYST, 5, null, null, 5L)))
                .isTrue();
        assertThat(revocation.covers(new Token("1", "Nils@example.com", Role.ANALYST, 5, null, null, 5L)))
                .isFalse();
    }
}
