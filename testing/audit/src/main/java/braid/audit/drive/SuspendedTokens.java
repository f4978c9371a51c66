package braid.audit.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.local.LocalCluster;
import braid.model.BraidException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Does what an operator must when a secured cluster's catalog cannot confirm tokens. */
final class SuspendedTokens {
    private static final Pattern FILE = Pattern.compile("accept-tokens-\\w+");

    private static final Pattern PERMIT = Pattern.compile("allow-recovery-\\w+");

    private SuspendedTokens() {}

    /** Forces a recovery, and if the cluster asks for a file that allows it, makes that. */
    static <T> T allowing(LocalCluster cluster, Supplier<T> recovery) {
        try {
            return recovery.get();
        } catch (BraidException refusal) {
            Matcher name = PERMIT.matcher(String.valueOf(refusal.getMessage()));
            if (!name.find()) {
                throw refusal;
            }
            try {
                for (int node : cluster.running()) {
                    Files.writeString(cluster.dataDir(node).resolve(name.group()), "");
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return recovery.get();
        }
    }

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
