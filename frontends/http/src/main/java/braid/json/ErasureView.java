package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.ErasureProtocol.ErasureStatus;
import braid.wire.Bytes;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How far a key's last erasure has come. With {@code applied}, that is the one which was just asked for. */
public record ErasureView(
        String table,
        boolean applied,
        String state,
        @Nullable String askedAt,
        @Nullable String erasedAt,
        @Nullable String waitingFor) {
    public static ErasureView of(String table, boolean applied, ErasureStatus status) {
        return new ErasureView(
                table,
                applied,
                status.state().name().toLowerCase(Locale.ROOT),
                timeOf(status.askedAtMillis()),
                timeOf(status.erasedAtMillis()),
                status.waitingFor().isEmpty() ? null : status.waitingFor());
    }

    public static Bytes keyOfBase64(String text) {
        try {
            return Bytes.of(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "The key is not base64: " + e.getMessage() + ".");
        }
    }

    private static @Nullable String timeOf(long millis) {
        return millis == 0 ? null : ChangeWriter.time(Instant.ofEpochMilli(millis));
    }
}
