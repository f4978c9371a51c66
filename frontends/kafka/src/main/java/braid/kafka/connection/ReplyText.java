package braid.kafka.connection;

import braid.model.BraidException;
import braid.model.ErrorCode;
import org.apache.kafka.common.utils.Utils;

/**
 * Keeps the strings of replies within Kafka's 32,767 bytes. Replies repeat what clients have sent, either as it came or within
 * other text.
 */
public final class ReplyText {
    /** A character takes up to four bytes, so this leaves room for what is added to a member's id. */
    private static final int MAX_CHARACTERS = 4_000;

    private ReplyText() {}

    /** Returns a text without its middle if it is long. A refusal names its subject first and its reason last. */
    public static String shorten(String text) {
        if (text.codePointCount(0, text.length()) <= MAX_CHARACTERS) {
            return text;
        }
        return text.substring(0, text.offsetByCodePoints(0, MAX_CHARACTERS / 2)) + "..."
                + text.substring(text.offsetByCodePoints(text.length(), -MAX_CHARACTERS / 2));
    }

    public static String of(BraidException why) {
        return shorten(why.getMessage());
    }

    /** Refuses a request's string that could not be sent back, since bytes that are not UTF-8 grow as they are decoded. */
    static String requireRepeatable(String text) {
        if (text.length() > Short.MAX_VALUE / 3 && Utils.utf8Length(text) > Short.MAX_VALUE) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "Its request has a long string that is not UTF-8.");
        }
        return text;
    }
}
