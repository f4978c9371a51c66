package braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import braid.model.BraidException;
import braid.model.ErrorCode;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

final class Refusals {
    private Refusals() {}

    static void assertRefused(ErrorCode code, String words, ThrowingCallable call) {
        BraidException refusal = catchThrowableOfType(BraidException.class, call);
        assertThat(refusal).hasMessageContaining(words);
        assertThat(refusal.code()).isEqualTo(code);
    }
}
