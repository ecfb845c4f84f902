package dev.tercet.http;

import dev.tercet.api.Role;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * @param template a path in which {@code {name}} stands for one segment
 * @param roles those who may call besides operators
 * @param parameters the names that its query may hold; any other is refused
 * @param maxBodyBytes the endpoint can read no more of a body than this, which is nothing unless the route says so
 * @param hasOwnQuota unless it has, the {@link Router} lets each token run only a few of these requests at a time
 */
record Route(
        String method,
        String template,
        boolean needsToken,
        Set<Role> roles,
        Set<String> parameters,
        long maxBodyBytes,
        boolean hasOwnQuota,
        Endpoint endpoint) {
    interface Endpoint {
        void serve(Exchange exchange) throws IOException;
    }

    /** It may hold no more than its connection's share of the heap, unless it does so {@link Gate#beforeSignIn within a quota}. */
    static Route open(String method, String template, Endpoint endpoint) {
        return new Route(method, template, false, Set.of(), Set.of(), 0, true, endpoint);
    }

    static Route open(String template, Endpoint endpoint) {
        return open("GET", template, endpoint);
    }

    static Route of(String method, String template, Endpoint endpoint, Role... roles) {
        return new Route(method, template, true, Set.of(roles), Set.of(), 0, false, endpoint);
    }

    static Route get(String template, Endpoint endpoint, Role... roles) {
        return of("GET", template, endpoint, roles);
    }

    static Route post(String template, Endpoint endpoint, Role... roles) {
        return of("POST", template, endpoint, roles);
    }

    /** The same route, with more query parameters. */
    Route taking(String... names) {
        Set<String> all = new TreeSet<>(parameters);
        all.addAll(List.of(names));
        return new Route(method, template, needsToken, roles, all, maxBodyBytes, hasOwnQuota, endpoint);
    }

    /** The same route, with a body of up to so many bytes. */
    Route reading(long bytes) {
        return new Route(method, template, needsToken, roles, parameters, bytes, hasOwnQuota, endpoint);
    }

    /** For an endpoint that takes a {@link Quota} itself, because one token may have many such requests under way. */
    Route withOwnQuota() {
        return new Route(method, template, needsToken, roles, parameters, maxBodyBytes, true, endpoint);
    }

    /** Each request is held against every route, so this allocates nothing. */
    boolean matches(String[] segments) {
        int start = 0;
        for (String segment : segments) {
            if (start > template.length()) {
                return false;
            }
            int slash = template.indexOf('/', start);
            int end = slash < 0 ? template.length() : slash;
            if (!template.startsWith("{", start)
                    && !(end - start == segment.length() && template.startsWith(segment, start))) {
                return false;
            }
            start = end + 1;
        }
        return start > template.length();
    }

    /** Segments are decoded only after the split, so a producer's name may hold a slash. */
    Map<String, String> values(String[] segments) {
        String[] wanted = template.split("/", -1);
        Map<String, String> values = new HashMap<>();
        for (int i = 0; i < wanted.length; i++) {
            if (wanted[i].startsWith("{")) {
                values.put(wanted[i].substring(1, wanted[i].length() - 1), decode(segments[i]));
            }
        }
        return values;
    }

    private static String decode(String segment) {
        try {
            return URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw Parameters.bad("the path is not percent-encoded");
        }
    }
}
