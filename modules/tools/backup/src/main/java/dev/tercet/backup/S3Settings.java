package dev.tercet.backup;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.LegacyRetryStrategy;
import software.amazon.awssdk.retries.StandardRetryStrategy;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/** Where a backup needs other defaults than the SDK's. Each gives way to AWS's own setting, in a variable or a profile. */
final class S3Settings {
    // These last about four minutes. A backup may have run for hours, and would start again from nothing.
    private static final int ATTEMPTS = 30;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(200);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(20);

    /** Twice the SDK's own wait for a reply, which therefore comes first. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(60);

    private final ProfileFile profiles = ProfileFile.defaultProfileFile();

    /** For the variables that AWS's other tools read, and its Java SDK does not. */
    private final Map<String, String> environment;

    S3Settings(Map<String, String> environment) {
        this.environment = environment;
    }

    /** Whether the user has asked for the SDK's own checksums. */
    boolean sendsChecksums() {
        return setting(SdkSystemSetting.AWS_REQUEST_CHECKSUM_CALCULATION, ProfileProperty.REQUEST_CHECKSUM_CALCULATION)
                .filter(RequestChecksumCalculation.WHEN_SUPPORTED.name()::equalsIgnoreCase)
                .isPresent();
    }

    S3Client client(S3ClientBuilder builder) {
        // Many compatible stores refuse AWS's newer checksums, and a backup has checksums of its own.
        if (!sendsChecksums()) {
            builder.requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED);
        }
        if (setting(SdkSystemSetting.AWS_RESPONSE_CHECKSUM_VALIDATION, ProfileProperty.RESPONSE_CHECKSUM_VALIDATION)
                .isEmpty()) {
            builder.responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        }
        if (setting(SdkSystemSetting.AWS_MAX_ATTEMPTS, ProfileProperty.MAX_ATTEMPTS)
                .isEmpty()) {
            Patience patience = new Patience();
            builder.overrideConfiguration(
                    settings -> settings.addExecutionInterceptor(patience).retryStrategy(patience::configure));
        }
        // A store at an endpoint of its own seldom has a host name for each bucket.
        if (!inProfile("s3.addressing_style").orElse("").equals("virtual")) {
            S3EndpointProvider usual = S3EndpointProvider.defaultProvider();
            builder.endpointProvider(request -> usual.resolveEndpoint(
                    request.endpoint() == null
                            ? request
                            : request.toBuilder().forcePathStyle(true).build()));
        }
        if (SdkSystemSetting.AWS_REGION.getStringValue().isEmpty()) {
            variable("AWS_DEFAULT_REGION").map(Region::of).ifPresent(builder::region);
        }
        UrlConnectionHttpClient.Builder http = UrlConnectionHttpClient.builder();
        variable("AWS_CA_BUNDLE")
                .or(() -> inProfile("ca_bundle"))
                .map(S3Settings::trusting)
                .ifPresent(trust -> http.tlsTrustManagersProvider(trust::getTrustManagers));
        return builder.httpClient(new WholeExchanges(http.build(), LONGEST_STALL))
                .build();
    }

    /** As in those tools, the bundle takes the place of the usual authorities. */
    private static TrustManagerFactory trusting(String bundle) {
        try (InputStream pem = Files.newInputStream(Path.of(bundle))) {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                authorities.setCertificateEntry(Integer.toString(authorities.size()), authority);
            }
            if (authorities.size() == 0) {
                throw new CertificateException("it has no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            return trust;
        } catch (IOException | GeneralSecurityException e) {
            throw new TercetException(ErrorCode.BAD_REQUEST, "cannot use " + bundle + " as AWS_CA_BUNDLE: " + e);
        }
    }

    private Optional<String> variable(String name) {
        return Optional.ofNullable(environment.get(name)).filter(value -> !value.isBlank());
    }

    private Optional<String> setting(SdkSystemSetting variable, String property) {
        return variable.getStringValue().or(() -> inProfile(property));
    }

    private Optional<String> inProfile(String property) {
        return profiles.profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                .flatMap(profile -> profile.property(property));
    }

    /** Waits long for a store that has answered. One that never has is more likely mistyped, which should show at once. */
    private static final class Patience implements ExecutionInterceptor {
        private final AtomicBoolean hasAnswered = new AtomicBoolean();

        @Override
        public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
            hasAnswered.set(true);
        }

        void configure(RetryStrategy.Builder<?, ?> retries) {
            retries.maxAttempts(ATTEMPTS)
                    .backoffStrategy(BackoffStrategy.fixedDelay(FIRST_PAUSE))
                    .throttlingBackoffStrategy(BackoffStrategy.exponentialDelay(FIRST_PAUSE, LONGEST_PAUSE))
                    .treatAsThrottling(_ -> hasAnswered.get());
            // The breaker would end the retries early when many files fail together.
            if (retries instanceof StandardRetryStrategy.Builder standard) {
                standard.circuitBreakerEnabled(false);
            } else if (retries instanceof LegacyRetryStrategy.Builder legacy) {
                legacy.circuitBreakerEnabled(false);
            }
        }
    }
}
