package braid.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.Ports;
import braid.local.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real nginx on loopback. Apart from where it keeps its files, it has only the directives that it is given. */
record Nginx(Process process, String address) implements AutoCloseable {
    private static final String CONFIGURATION = """
            daemon off;
            master_process off;
            pid pid;
            events {}
            http {
              access_log off;
              client_body_temp_path body;
              proxy_temp_path proxy;
              fastcgi_temp_path fastcgi;
              scgi_temp_path scgi;
              uwsgi_temp_path uwsgi;
              server {
                listen %s;
                %s
              }
            }
            """;

    static Nginx before(String url, Path folder) throws IOException, InterruptedException {
        return with("location / { proxy_pass " + url + "; }", folder);
    }

    static Nginx with(String location, Path folder) throws IOException, InterruptedException {
        assumeTrue(Tools.has("nginx"));
        Path home = Files.createTempDirectory(folder, "nginx");
        String address = "127.0.0.1:" + Ports.reserveOne();
        Files.writeString(home.resolve("nginx.conf"), CONFIGURATION.formatted(address, location));
        Process process = new ProcessBuilder("nginx", "-p", home.toString(), "-c", "nginx.conf", "-e", "stderr")
                .redirectErrorStream(true)
                .redirectOutput(home.resolve("log").toFile())
                .start();
        while (!Files.exists(home.resolve("pid"))) { // It is written once the port is open.
            assertThat(process.isAlive())
                    .as(Files.readString(home.resolve("log")))
                    .isTrue();
            Thread.sleep(10);
        }
        return new Nginx(process, address);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
