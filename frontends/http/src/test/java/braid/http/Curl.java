package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.real.Address;
import braid.json.Json;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.stream.Stream;

/** Requests to one node's frontend. */
record Curl(String address) {
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    record Reply(int status, HttpHeaders headers, String body) {
        JsonNode ok() {
            assertThat(status).as(body).isBetween(200, 201);
            return json(body);
        }

        void isRefusal(int expectedStatus, ErrorCode code, String phrase) {
            assertThat(status).as(body).isEqualTo(expectedStatus);
            assertThat(json(body).at("/error/code").asText()).isEqualTo(code.name());
            assertThat(json(body).at("/error/message").asText()).contains(phrase);
            assertThat(headers.firstValue("Retry-After").isPresent()).isEqualTo(code.isRetryable());
        }
    }

    Reply get(String path, String... headers) {
        return send("GET", path, "", headers);
    }

    Reply post(String path, String body, String... headers) {
        return send("POST", path, body, headers);
    }

    Reply send(String method, String path, String body, String... headers) {
        HttpResponse<String> response = CLIENT.sendAsync(request(method, path, body, headers), BodyHandlers.ofString())
                .join();
        return new Reply(response.statusCode(), response.headers(), response.body());
    }

    /** Returns once the answer has begun. */
    Stream<String> stream(String path, String... headers) {
        HttpResponse<Stream<String>> response = CLIENT.sendAsync(
                        request("GET", path, "", headers), BodyHandlers.ofLines())
                .join();
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body();
    }

    /** Connects and sends these bytes, whatever they are. */
    Socket connect(String request) throws IOException {
        Socket socket = new Socket();
        socket.connect(Address.parse(address).resolve());
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    /** Returns all that the node sends until it closes the connection. */
    String raw(String request) throws IOException {
        try (Socket socket = connect(request)) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    static JsonNode json(String text) {
        try {
            return Json.mapper().readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(text, e);
        }
    }

    private HttpRequest request(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + address + path))
                .method(method, BodyPublishers.ofString(body));
        return (headers.length == 0 ? request : request.headers(headers)).build();
    }
}
