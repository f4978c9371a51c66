package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.Token;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** Tokens and hosts. Tags 230 to 249, and 1140 to 1149. A secret travels only in a greeting; these messages have its hash. All are safe to repeat. */
public final class SecurityProtocol implements Vocabulary.Protocol {
    /** Asks which token this connection has shown. */
    @Tag(230)
    public record WhoAmI() implements Request<Identity> {}

    @Tag(231)
    public record Identity(Token token) implements Message {}

    @Tag(232)
    public record CreateToken(long ticket, Token token) implements Request<Done> {}

    @Tag(233)
    public record ListTokens() implements Request<TokenList> {}

    /** Every token by name, the revoked ones too. */
    @Tag(234)
    public record TokenList(List<Token> tokens) implements Message {}

    @Tag(235)
    public record RevokeToken(long ticket, String name) implements Request<Revoked> {}

    /** The revocation is committed, but these nodes may still serve the token. A repeat of the request asks them again. */
    @Tag(1140)
    public record Revoked(List<Integer> unconfirmed) implements Message {}

    /** An operator vouches for the host whose certificate's key has this hash. */
    @Tag(1141)
    public record AdmitHost(String certificate) implements Request<Done> {}
}
