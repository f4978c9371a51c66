package braid.host.tls;

import java.nio.file.Path;

/** The files that make a host a node of one cluster. */
public record NodeFolder(Path path) {
    public Path ca() {
        return path.resolve("ca.pem");
    }

    public Path certificate() {
        return path.resolve("node.pem");
    }

    public Path key() {
        return path.resolve("node.key");
    }

    public Path firstTokenHash() {
        return path.resolve("first-token.sha256");
    }
}
