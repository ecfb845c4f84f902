package dev.tercet.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tercet.model.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One raw connection: it sends exactly the bytes that it is given, all of them before it reads, and never reconnects.
 */
final class Wiretap implements AutoCloseable {
    record Reply(int status, Map<String, String> headers, byte[] body) {
        JsonNode json() {
            return Json.read(body, JsonNode.class);
        }

        String field(String name) {
            return json().path(name).asText();
        }

        /** Status, code and outcome. */
        String verdict() {
            return (status + " " + field("code") + " " + field("outcome")).strip();
        }

        String text() {
            return new String(body, StandardCharsets.UTF_8);
        }
    }

    private final Socket socket;
    private final InputStream in;
    // Jetty sends the line end after a chunk only with the next chunk.
    private boolean skipLineEndLater;

    Wiretap(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(20_000);
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream());
    }

    static String head(String methodAndPath, String token, String... headers) {
        return methodAndPath + " HTTP/1.1\r\nHost: tercet\r\n"
                + (token == null ? "" : "Authorization: Bearer " + token + "\r\n")
                + Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining()) + "\r\n";
    }

    Wiretap send(String text) throws IOException {
        return send(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    Wiretap send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
        return this;
    }

    Wiretap stopSending() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    Reply post(String path, String token, String type, byte[] body) throws IOException {
        return send(head("POST " + path, token, "Content-Type: " + type, "Content-Length: " + body.length))
                .send(body)
                .reply();
    }

    Reply replyHead() throws IOException {
        int status = Integer.parseInt(line().split(" ")[1]);
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = line(); !line.isEmpty(); line = line()) {
            headers.put(line.split(": ", 2)[0], line.split(": ", 2)[1]);
        }
        return new Reply(status, headers, new byte[0]);
    }

    /** Of an event stream, only the head. */
    Reply reply() throws IOException {
        Reply head = replyHead();
        if ("text/event-stream".equals(head.headers().get("Content-Type"))) {
            return head;
        }
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        if (head.headers().containsKey("Content-Length")) {
            body.write(in.readNBytes(Integer.parseInt(head.headers().get("Content-Length"))));
        } else {
            for (byte[] chunk = chunk(); chunk.length > 0; chunk = chunk()) {
                body.write(chunk);
            }
        }
        return new Reply(head.status(), head.headers(), body.toByteArray());
    }

    /** Empty after the last. */
    byte[] chunk() throws IOException {
        byte[] chunk = in.readNBytes(Integer.parseInt(line(), 16));
        if (chunk.length == 0) {
            line();
        } else {
            skipLineEndLater = true;
        }
        return chunk;
    }

    /** All that comes until the server closes. */
    String rest() throws IOException {
        return new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
    }

    private String line() throws IOException {
        if (skipLineEndLater) {
            skipLineEndLater = false;
            in.skipNBytes(2);
        }
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException();
            }
            line.append((char) next);
        }
        return line.toString().stripTrailing();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
