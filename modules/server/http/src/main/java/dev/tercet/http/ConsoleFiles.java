package dev.tercet.http;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.MimeTypes;

/** The console and its libraries, from the class path. They hold no data, so they need no token. */
final class ConsoleFiles {
    /** No segment starts with a dot and nothing is escaped, so a path cannot leave its folder. */
    private static final Pattern SAFE_PATH = Pattern.compile("(/[\\w@-][\\w@.+-]{0,99}){1,12}");

    private static final String POLICY =
            "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data: blob:; "
                    + "object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'";

    private ConsoleFiles() {}

    static void serve(Exchange exchange) throws IOException {
        String path = exchange.path().equals("/") ? "/index.html" : exchange.path();
        boolean library = path.startsWith("/webjars/");
        String mediaType = MimeTypes.DEFAULTS.getMimeByExtension(path);
        boolean acceptable = mediaType != null
                && List.of("GET", "HEAD").contains(exchange.method())
                && SAFE_PATH.matcher(path).matches();
        String resource = (library ? "/META-INF/resources" : "/dev/tercet/console") + path;
        try (InputStream in = acceptable ? ConsoleFiles.class.getResourceAsStream(resource) : null) {
            if (in == null) {
                throw new TercetException(
                        ErrorCode.NOT_FOUND, "there is nothing at this path; /openapi.json lists what there is");
            }
            // A provider of single sign-on adds parameters of its own when it sends the browser back.
            if (!exchange.path().equals("/") || !exchange.parameters().has("state")) {
                exchange.parameters().requireOnly(Set.of());
            }
            exchange.setHeader("Content-Security-Policy", POLICY);
            // A library's version is in its path.
            exchange.setHeader("Cache-Control", library ? "max-age=31536000, immutable" : "no-cache");
            try (OutputStream out =
                    exchange.stream(mediaType.startsWith("text/") ? mediaType + ";charset=utf-8" : mediaType)) {
                in.transferTo(out);
            }
        }
    }
}
