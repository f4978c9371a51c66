package braid.audit.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Does what an operator must after a secured cluster's catalog has lost changes. */
final class SuspendedTokens {
    private static final Pattern FILE = Pattern.compile("accept-tokens-\\w+");

    private SuspendedTokens() {}

    /** Accepts all tokens, if a running node's log says that they are suspended, and returns whether one did. */
    static boolean acceptIn(LocalCluster cluster) {
        try {
            for (int node : cluster.running()) {
                Matcher name = FILE.matcher(Files.readString(cluster.log(node), ISO_8859_1));
                if (name.find()) {
                    Files.writeString(cluster.dataDir(node).resolve(name.group()), "*");
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
