package braid.authority;

import braid.host.tls.Credentials;
import braid.host.tls.NodeFolder;
import braid.host.tls.Secrets;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An operator's folder: a cluster's certificate authority, its first token, and a folder for each host. */
public record Authority(Path folder) {
    private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9-]*(\\.[A-Za-z0-9-]+)*");

    /** Returns the certificate that clients need. It is no secret. */
    public Path ca() {
        return folder.resolve("ca.pem");
    }

    public Path firstToken() {
        return folder.resolve("first.token");
    }

    public NodeFolder host(String host) {
        return new NodeFolder(folder.resolve("hosts").resolve(host));
    }

    public boolean exists() {
        return Files.exists(ca());
    }

    public Credentials firstCredentials() {
        return Credentials.of(ca(), Secrets.read(firstToken()));
    }

    /**
     * Makes whatever the folder lacks, and replaces no key or token, so that running it again adds hosts.
     *
     * @param aliases more names for the certificate of each new host, such as a load balancer's
     */
    public void provide(List<String> hosts, List<String> aliases) {
        Stream.concat(hosts.stream(), aliases.stream()).forEach(Authority::checkHost);
        try {
            Files.createDirectories(folder);
            Certified authority = provideAuthority();
            if (Files.notExists(firstToken())) {
                Secrets.write(firstToken(), Secrets.newToken());
            }
            for (String host : hosts) {
                NodeFolder files = host(host);
                if (Files.notExists(files.key())) {
                    Certified node = authority.certifyNode(
                            Stream.concat(Stream.of(host), aliases.stream()).toList());
                    Files.createDirectories(files.path());
                    Files.writeString(files.ca(), authority.certificatePem());
                    Files.writeString(files.certificate(), node.certificatePem());
                    Secrets.write(files.key(), node.keyPem());
                }
                Files.writeString(files.firstTokenHash(), Token.hashOf(Secrets.read(firstToken())) + "\n");
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Cannot make certificates in " + folder + " (" + e + ").");
        }
    }

    private Certified provideAuthority() throws IOException, GeneralSecurityException {
        Path key = folder.resolve("ca.key");
        if (exists()) {
            return Certified.read(ca(), key);
        }
        Certified authority = Certified.newAuthority();
        Secrets.write(key, authority.keyPem());
        Files.writeString(ca(), authority.certificatePem());
        return authority;
    }

    private static void checkHost(String host) {
        if (!HOST_NAME.matcher(host).matches() && !(NetUtil.isValidIpV6Address(host) && !host.startsWith("["))) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "'" + host + "' is neither a host name nor an IP number. Give it without a port.");
        }
    }
}
