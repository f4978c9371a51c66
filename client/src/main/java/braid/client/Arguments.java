package braid.client;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.Collection;
import java.util.List;

/** Checks what a caller passes, and refuses with {@code INVALID_ARGUMENT}. */
final class Arguments {
    private Arguments() {}

    /** Returns streams' numbers in order, each once. */
    static List<Integer> streams(Collection<Integer> numbers) {
        require(!numbers.isEmpty(), "Name at least one stream.");
        require(numbers.stream().allMatch(stream -> stream >= 0), "Streams are numbered from 0.");
        return numbers.stream().distinct().sorted().toList();
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, message);
        }
    }
}
