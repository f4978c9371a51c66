package braid.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import braid.link.Request;
import braid.protocol.AdminProtocol;
import braid.wire.Vocabulary;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

/** An unsecured node refuses unlisted messages too, so any test that sends a new one also finds a missing line. */
final class RightsTest {
    /** Returns every kind of request that a client can make. */
    static List<Class<?>> requests() {
        return ServiceLoader.load(Vocabulary.Protocol.class).stream()
                .filter(protocol -> protocol.type().getPackage() == AdminProtocol.class.getPackage())
                .flatMap(protocol -> Arrays.stream(protocol.type().getDeclaredClasses()))
                .filter(type -> type.isRecord() && Request.class.isAssignableFrom(type))
                .toList();
    }

    @Test
    void everyRequestOfAClientHasALine() {
        Rights rights = new Rights(null);

        assertThat(requests())
                .isNotEmpty()
                .allSatisfy(request ->
                        assertThatCode(() -> rights.requireListed(request)).doesNotThrowAnyException());
    }
}
