package braid.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.model.Right.Level;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/**
 * What a cluster knows of a token. Its rights never change, so what it was allowed once it is allowed until revoked.
 *
 * @param owner whose groups it uses; tokens with the same owner share them
 * @param hash of the secret, which only the token's holder has
 */
public record Token(String name, String owner, String hash, List<Right> rights, boolean revoked) {
    /** The name of the token in the nodes' own files. The catalog has no record of it until it is revoked. */
    public static final String FIRST = "first";

    /** The name of the token of a node's own frontends. No other can have it. */
    public static final String FRONTENDS = "(doors)";

    /** Stands for every client of a cluster without security. */
    public static final Token ANYONE = forEverything("", "", Level.ADMIN);

    /**
     * Returns whether the token may use a group. One from before security, or that an admin has declared, has no owner. It is then for the
     * owner that has its name, and for the cluster's admins, but never for whoever comes first.
     */
    public boolean owns(String group, String groupOwner) {
        return groupOwner.isEmpty() ? owner.equals(group) || mayEverywhere(Level.ADMIN) : owner.equals(groupOwner);
    }

    /** Returns a token that is its own owner, with one right on every table and feed. */
    public static Token forEverything(String name, String hash, Level level) {
        return new Token(name, name, hash, List.of(new Right(level, Right.EVERY_NAME)), false);
    }

    /** Returns a secret's hash. A secret is 256 random bits, so a slow or salted hash would add nothing. */
    public static String hashOf(String secret) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JVM has SHA-256", e);
        }
    }

    public boolean may(Level level, String tableOrFeed) {
        return rights.stream().anyMatch(right -> right.allows(level, tableOrFeed));
    }

    public boolean mayEverywhere(Level level) {
        return may(level, Right.EVERY_NAME);
    }

    public boolean maySomewhere(Level level) {
        return rights.stream().anyMatch(right -> right.level().includes(level));
    }

    public Token asRevoked() {
        return new Token(name, owner, hash, List.of(), true);
    }
}
