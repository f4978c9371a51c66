package braid.cli;

/** The same through TLS, with a token that has every right. */
final class SecuredFuzzTest extends FuzzTest {
    @Override
    boolean isSecured() {
        return true;
    }
}
