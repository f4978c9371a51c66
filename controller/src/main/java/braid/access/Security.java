package braid.access;

import braid.model.Right.Level;
import braid.model.Token;

/**
 * What a node of a secured cluster knows without the catalog.
 *
 * @param first the admin token with which a cluster starts; it counts until the catalog has it as revoked
 * @param frontends made anew by each process, and good on that node alone, for what its frontends share between callers
 * @param certificate the hash of the key of the node's certificate, or empty on a simulated network
 */
public record Security(Token first, Token frontends, String certificate) {
    public static Security of(String firstHash, String frontendsHash) {
        return new Security(
                Token.forEverything(Token.FIRST, firstHash, Level.ADMIN),
                Token.forEverything(Token.FRONTENDS, frontendsHash, Level.READ),
                "");
    }

    public Security withCertificate(String hash) {
        return new Security(first, frontends, hash);
    }
}
