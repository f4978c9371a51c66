package braid.access;

import braid.model.Right.Level;
import braid.model.Token;

/**
 * The two tokens that a node of a secured cluster knows without the catalog.
 *
 * @param first the admin token with which a cluster starts; it counts until the catalog has it as revoked
 * @param doors made anew by each process, and good on that node alone, for what its doors share between callers
 */
public record Security(Token first, Token doors) {
    public static Security of(String firstHash, String doorsHash) {
        return new Security(
                Token.forEverything("first", firstHash, Level.ADMIN),
                Token.forEverything("(doors)", doorsHash, Level.READ));
    }
}
