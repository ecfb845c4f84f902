package dev.tercet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

class WholeExchangesTest {
    @Test
    void aListingThatIsCutShortIsAskedForAgain() throws IOException {
        byte[] listing = "<ListBucketResult><CommonPrefixes><Prefix>100/</Prefix></CommonPrefixes></ListBucketResult>"
                .getBytes(StandardCharsets.UTF_8);
        AtomicInteger requests = new AtomicInteger();
        HttpServer store = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, listing.length);
                exchange.getResponseBody().write(listing, 0, requests.getAndIncrement() == 0 ? 30 : listing.length);
                exchange.getResponseBody().flush();
            }
        });
        store.start();
        try (Location location = new S3Location(
                "s3://bucket",
                S3Client.builder()
                        .endpointOverride(URI.create(
                                "http://127.0.0.1:" + store.getAddress().getPort()))
                        .region(Region.EU_NORTH_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("tester", "secret"))))) {
            assertThat(location.folders()).containsExactly("100");
        } finally {
            store.stop(0);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anUploadThatNobodyReadsEnds() throws IOException {
        byte[] file = new byte[4 * BackupWriter.FILE_BYTES];
        try (ServerSocket store = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                SdkHttpClient client = new WholeExchanges(UrlConnectionHttpClient.create(), Duration.ofSeconds(1))) {
            HttpExecuteRequest put = HttpExecuteRequest.builder()
                    .request(SdkHttpRequest.builder()
                            .method(SdkHttpMethod.PUT)
                            .uri(URI.create("http://127.0.0.1:" + store.getLocalPort() + "/file"))
                            .putHeader("Content-Length", Integer.toString(file.length))
                            .build())
                    .contentStreamProvider(ContentStreamProvider.fromByteArrayUnsafe(file))
                    .build();

            assertThatThrownBy(client.prepareRequest(put)::call)
                    .isInstanceOf(SocketTimeoutException.class)
                    .hasMessageContaining("has taken nothing");
        }
    }
}
