package braid.link;

import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Message;
import braid.wire.NeededVersion;
import org.jspecify.annotations.Nullable;

/** Keeps what is marked with {@link braid.wire.Since} from an earlier release, which would skip an unknown field without a word. */
final class VersionCheck {
    private VersionCheck() {}

    /** Returns why the side that sent a greeting, or has yet to, could not read all of a message, or null. */
    static @Nullable BraidException refusalToSend(Message message, @Nullable Hello receiver) {
        int spoken = receiver == null ? LinkProtocol.OLDEST_VERSION : receiver.version();
        int needed = spoken >= LinkProtocol.VERSION ? 0 : NeededVersion.of(message);
        if (needed <= spoken) {
            return null;
        }
        return receiver == null
                ? new BraidException(ErrorCode.UNAVAILABLE, "The other side has not yet said which versions it speaks.")
                : new BraidException(
                        ErrorCode.UNSUPPORTED_VERSION,
                        "This %s needs version %d, and its receiver speaks up to %d. Upgrade the older side."
                                .formatted(message.getClass().getSimpleName(), needed, spoken));
    }

    /** Throws if a node must not act on a client's message before the cluster's upgrade. */
    static void requireInUse(Message message, Links links) {
        int needed = NeededVersion.of(message);
        if (needed > 0 && needed > links.hello().clusterVersion()) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "This %s needs cluster version %d. See 'braid cluster upgrade'."
                            .formatted(message.getClass().getSimpleName(), needed));
        }
    }
}
