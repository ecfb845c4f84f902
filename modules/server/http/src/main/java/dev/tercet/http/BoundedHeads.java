package dev.tercet.http;

import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * Bounds the pieces of a request's head while it is parsed. Jetty has a setting only for its bytes, but a field, a
 * segment or a parameter of a few bytes takes over a hundred on the heap, before any token has been seen.
 */
final class BoundedHeads extends HttpConnectionFactory {
    private static final int MAX_FIELDS = 100;

    /** Of a path's segments and a query's parameters together. */
    private static final int MAX_SEPARATORS = 32;

    /** Jetty and the router keep a path in several forms. Only a query needs to be long. */
    private static final int MAX_PATH_CHARS = 4 << 10;

    BoundedHeads(HttpConfiguration configuration) {
        super(configuration);
    }

    @Override
    public Connection newConnection(Connector connector, EndPoint endPoint) {
        HttpConnection connection = new Bounded(getHttpConfiguration(), connector, endPoint);
        connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
        return configure(connection, connector, endPoint);
    }

    private static boolean isTooLarge(String target) {
        int pathChars = target.contains("?") ? target.indexOf('?') : target.length();
        long separators = target.chars().limit(pathChars).filter(c -> c == '/').count()
                + target.chars().filter(c -> c == '&').count();
        return pathChars > MAX_PATH_CHARS || separators > MAX_SEPARATORS;
    }

    private static final class Bounded extends HttpConnection {
        Bounded(HttpConfiguration configuration, Connector connector, EndPoint endPoint) {
            super(configuration, connector, endPoint);
        }

        @Override
        protected RequestHandler newRequestHandler() {
            return new Counting();
        }

        private final class Counting extends RequestHandler {
            private int fields;

            @Override
            public void startRequest(String method, String target, HttpVersion version) {
                fields = 0;
                if (isTooLarge(target)) {
                    throw new HttpException.RuntimeException(HttpStatus.URI_TOO_LONG_414);
                }
                super.startRequest(method, target, version);
            }

            @Override
            public void parsedHeader(HttpField field) {
                count();
                super.parsedHeader(field);
            }

            @Override
            public void parsedTrailer(HttpField field) {
                count();
                super.parsedTrailer(field);
            }

            private void count() {
                if (++fields > MAX_FIELDS) {
                    throw new HttpException.RuntimeException(HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431);
                }
            }
        }
    }
}
