package braid.placement;

import braid.metadata.ControlProtocol.Delay;
import braid.metadata.ControlProtocol.Delays;
import braid.metadata.ControlProtocol.Echoes;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Judges a node by the two others of a replica set. Its network is slow if both of its links are, and the link between
 * the two others is not. So a slow node makes no neighbour look slow, and when all are slow, nobody is.
 */
final class SlowVerdict {
    /** Delays below this are not worth a move, however fast the others are. */
    static final long HARMLESS_MICROS = 40_000;

    private static final int TIMES_SLOWER = 4;

    private SlowVerdict() {}

    /** Returns whether a node has seen anything that is worth a closer look. */
    static boolean isSuspicious(Delays seen) {
        return Stream.concat(Stream.of(seen.syncs()), seen.echoes().stream().map(Echoes::delay))
                .anyMatch(delay -> delay.worstMicros() > HARMLESS_MICROS);
    }

    /** Returns what shows that the suspect is slow, if it is. */
    static Optional<String> evidence(Delays suspect, Delays one, Delays other) {
        Delay toOne = between(suspect, one);
        Delay toOther = between(suspect, other);
        // Rare losses recur only on the busier link, so on the other, once is enough.
        long network =
                Math.min(toOne.or(toOther).recurringMicros(), Math.min(toOne.worstMicros(), toOther.worstMicros()));
        return compare(suspect, "round trips", network, between(one, other))
                .or(() -> compare(
                        suspect,
                        "syncs to disk",
                        suspect.syncs().recurringMicros(),
                        one.syncs().or(other.syncs())));
    }

    private static Optional<String> compare(Delays suspect, String what, long micros, Delay others) {
        long usual = Math.max(others.worstMicros(), TIMES_SLOWER * others.recurringMicros());
        if (micros <= Math.max(usual, Math.max(HARMLESS_MICROS, suspect.excusedMicros()))) {
            return Optional.empty();
        }
        return Optional.of("Its slower %s took %d ms, and its neighbours' %d ms."
                .formatted(what, micros / 1000, others.recurringMicros() / 1000));
    }

    private static Delay between(Delays one, Delays other) {
        return one.to(other.node()).or(other.to(one.node()));
    }
}
