package dev.tercet.http;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.crypto.impl.BaseJWSProvider;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.JWSVerifierFactory;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.ByteUtils;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.validators.IDTokenClaimsVerifier;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.EdECPublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks an ID token's signature, issuer, audience, nonce and times. The library's own {@code IDTokenValidator} does the
 * same, but has no way to take EdDSA, which the JDK verifies here.
 */
record IdTokenCheck(Issuer issuer, ClientID client, JWKSource<SecurityContext> keys) {
    /** What stands before the key's bytes in X.509, by RFC 8410. */
    private static final Map<Curve, String> KEY_PREFIXES =
            Map.of(Curve.Ed25519, "302a300506032b6570032100", Curve.Ed448, "3043300506032b6571033a00");

    /** @param skew how far the token's times may be off */
    IDTokenClaimsSet claimsOf(String token, @Nullable Nonce nonce, Duration skew)
            throws BadJOSEException, JOSEException, ParseException {
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        processor.setJWSKeySelector((header, _) -> keysFor(header));
        processor.setJWSVerifierFactory(new Verifiers());
        IDTokenClaimsVerifier verifier = new IDTokenClaimsVerifier(issuer, client, nonce, (int) skew.toSeconds());
        processor.setJWTClaimsSetVerifier(verifier::verify);
        try {
            return new IDTokenClaimsSet(processor.process(SignedJWT.parse(token), null));
        } catch (com.nimbusds.oauth2.sdk.ParseException e) {
            throw new JOSEException(e.getMessage(), e);
        }
    }

    private List<Key> keysFor(JWSHeader header) throws KeySourceException {
        if (!JWSAlgorithm.Family.ED.contains(header.getAlgorithm())) {
            return new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys).selectJWSKeys(header, null);
        }
        List<Key> found = new ArrayList<>();
        for (JWK key : keys.get(new JWKSelector(JWKMatcher.forJWSHeader(header)), null)) {
            if (key instanceof OctetKeyPair pair && KEY_PREFIXES.containsKey(pair.getCurve())) {
                byte[] prefix = HexFormat.of().parseHex(KEY_PREFIXES.get(pair.getCurve()));
                try {
                    found.add(KeyFactory.getInstance("EdDSA")
                            .generatePublic(new X509EncodedKeySpec(ByteUtils.concat(prefix, pair.getDecodedX()))));
                } catch (GeneralSecurityException e) {
                    throw new KeySourceException("its key " + key.getKeyID() + " is malformed", e);
                }
            }
        }
        return found;
    }

    private static final class Verifiers extends BaseJWSProvider implements JWSVerifierFactory {
        Verifiers() {
            super(JWSAlgorithm.Family.SIGNATURE);
        }

        @Override
        public JWSVerifier createJWSVerifier(JWSHeader header, Key key) throws JOSEException {
            return key instanceof EdECPublicKey edwards
                    ? new EdwardsVerifier(edwards)
                    : new DefaultJWSVerifierFactory().createJWSVerifier(header, key);
        }
    }

    private static final class EdwardsVerifier extends BaseJWSProvider implements JWSVerifier {
        private final PublicKey key;

        EdwardsVerifier(PublicKey key) {
            super(JWSAlgorithm.Family.ED);
            this.key = key;
        }

        @Override
        public boolean verify(JWSHeader header, byte[] signed, Base64URL signature) throws JOSEException {
            try {
                Signature check = Signature.getInstance("EdDSA");
                check.initVerify(key);
                check.update(signed);
                // No extension that a token may call critical is understood here.
                return header.getCriticalParams() == null && check.verify(signature.decode());
            } catch (GeneralSecurityException e) {
                throw new JOSEException("the signature is malformed", e);
            }
        }
    }
}
