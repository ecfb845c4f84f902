package dev.tercet.backup;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Ends every request with its whole reply, or with an IOException, which the SDK tries again. By itself the JDK's client
 * waits for ever for a store that stops reading, and the SDK does not try again after a listing that was cut short.
 *
 * @param patience how long an upload may stand still. A limit for the whole of it would shut slow links out.
 */
record WholeExchanges(SdkHttpClient client, Duration patience) implements SdkHttpClient {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        AtomicLong movedNanos = new AtomicLong(System.nanoTime());
        HttpExecuteRequest.Builder watched = HttpExecuteRequest.builder().request(request.httpRequest());
        request.contentStreamProvider()
                .ifPresent(body -> watched.contentStreamProvider(() -> noting(body.newStream(), movedNanos)));
        ExecutableHttpRequest exchange = client.prepareRequest(watched.build());
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                return readWhole(send(exchange, movedNanos));
            }

            @Override
            public void abort() {
                exchange.abort();
            }
        };
    }

    @Override
    public void close() {
        client.close();
    }

    /** An interrupt closes a virtual thread's socket. A call of close would wait for the write under TLS. */
    private HttpExecuteResponse send(ExecutableHttpRequest exchange, AtomicLong movedNanos) throws IOException {
        FutureTask<HttpExecuteResponse> reply = new FutureTask<>(exchange);
        Thread sender = Thread.startVirtualThread(reply);
        try {
            while (!sender.join(patience.dividedBy(10))) {
                if (System.nanoTime() - movedNanos.get() > patience.toNanos()) {
                    throw new SocketTimeoutException("the store has taken nothing for " + patience.toSeconds() + " s");
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(e.toString());
        } finally {
            sender.interrupt();
        }
        if (reply.state() == Future.State.SUCCESS) {
            return reply.resultNow();
        }
        switch (reply.exceptionNow()) {
            case IOException e -> throw e;
            case RuntimeException e -> throw e;
            case Throwable e -> throw new IllegalStateException(e);
        }
    }

    private static HttpExecuteResponse readWhole(HttpExecuteResponse reply) throws IOException {
        if (reply.responseBody().isEmpty()) {
            return reply;
        }
        try (InputStream body = reply.responseBody().get()) {
            byte[] bytes = body.readAllBytes();
            long announced = reply.httpResponse()
                    .firstMatchingHeader("Content-Length")
                    .map(Long::valueOf)
                    .orElse(0L);
            if (bytes.length < announced) {
                throw new EOFException("the reply ended after " + bytes.length + " of " + announced + " bytes");
            }
            return HttpExecuteResponse.builder()
                    .response(reply.httpResponse())
                    .responseBody(AbortableInputStream.create(new ByteArrayInputStream(bytes)))
                    .build();
        }
    }

    private static InputStream noting(InputStream body, AtomicLong movedNanos) {
        return new FilterInputStream(body) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                movedNanos.set(System.nanoTime());
                return super.read(into, offset, length);
            }
        };
    }
}
