package braid.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;

/**
 * Reads text in the database's own encoding. Most encodings can store bytes that have no Unicode form, and a server that had to
 * convert one would fail at that row for ever. So it sends them as they are, and is asked once for each character. A byte that it
 * cannot convert becomes the control character of its number, as in browsers, or else U+F0000 plus its number.
 */
final class ServerText {
    /** The server converts all of their text, so it is left to do so. */
    private static final Set<String> WITHOUT_GAPS = Set.of("UTF8", "LATIN1");

    private static final int PRIVATE_USE = 0xF0000;
    private static final int FIRST_CONTROL = 0x80;
    private static final int LAST_CONTROL = 0x9F;
    private static final int EUC_SHIFT_2 = 0x8E;
    private static final int EUC_SHIFT_3 = 0x8F;

    private final Database database;
    private final String encoding;
    private final boolean multibyte;
    private final Map<Integer, String> characters = new HashMap<>();

    ServerText(Database database, String encoding) {
        this.database = database;
        this.encoding = encoding;
        multibyte = encoding.startsWith("EUC_");
    }

    /** Returns whether the server must be kept from converting text. Otherwise it sends UTF-8. */
    boolean isRaw() {
        return !WITHOUT_GAPS.contains(encoding);
    }

    String decode(byte[] bytes, int offset, int length) throws SQLException {
        if (!isRaw()) {
            return new String(bytes, offset, length, UTF_8);
        }
        StringBuilder text = new StringBuilder(length);
        int end = offset + length;
        for (int at = offset; at < end; ) {
            if (bytes[at] >= 0) {
                text.append((char) bytes[at++]);
            } else {
                int next = Math.min(end, at + widthOf(Byte.toUnsignedInt(bytes[at])));
                text.append(character(bytes, at, next));
                at = next;
            }
        }
        return text.toString();
    }

    /** Returns whether the server could not convert this text back. */
    boolean hasStandIns(String text) {
        return isRaw() && text.codePoints().anyMatch(this::isStandIn);
    }

    /** Returns the bytes that the text was decoded from, as the text of a bytea. */
    String encode(String text) throws SQLException {
        StringBuilder hex = new StringBuilder("\\x");
        for (int character : text.codePoints().toArray()) {
            if (character < FIRST_CONTROL || isStandIn(character)) {
                hex.append(HexFormat.of().toHexDigits((byte) character));
            } else {
                String sql = "SELECT encode(convert_to(?::text, getdatabaseencoding()), 'hex')";
                hex.append(database.<String>row(sql, row -> row.getString(1), Character.toString(character)));
            }
        }
        return hex.toString();
    }

    private boolean isStandIn(int character) {
        return character >= PRIVATE_USE || isControl(character);
    }

    private boolean isControl(int number) {
        return !multibyte && number >= FIRST_CONTROL && number <= LAST_CONTROL;
    }

    private int widthOf(int first) {
        if (!multibyte) {
            return 1;
        } else if (first == EUC_SHIFT_2 && encoding.equals("EUC_TW")) {
            return 4;
        }
        return first == EUC_SHIFT_3 ? 3 : 2;
    }

    private String character(byte[] bytes, int from, int to) throws SQLException {
        int code = 0;
        for (int at = from; at < to; at++) {
            code = (code << Byte.SIZE) | Byte.toUnsignedInt(bytes[at]);
        }
        String character = characters.get(code);
        if (character == null) {
            character = lookUp(bytes, from, to);
            characters.put(code, character);
        }
        return character;
    }

    private String lookUp(byte[] bytes, int from, int to) throws SQLException {
        Savepoint before = database.connection().getAutoCommit()
                ? null
                : database.connection().setSavepoint();
        String character;
        try {
            String hex = "\\x" + HexFormat.of().formatHex(bytes, from, to);
            character =
                    database.row("SELECT convert_from(?::bytea, getdatabaseencoding())", row -> row.getString(1), hex);
        } catch (SQLException e) {
            if (!Database.isBadData(e)) {
                throw e;
            } else if (before != null) {
                database.connection().rollback(before);
            }
            character = standInsFor(bytes, from, to);
        }
        if (before != null) {
            database.connection().releaseSavepoint(before);
        }
        return character;
    }

    private String standInsFor(byte[] bytes, int from, int to) {
        StringBuilder text = new StringBuilder();
        for (int at = from; at < to; at++) {
            int number = Byte.toUnsignedInt(bytes[at]);
            text.appendCodePoint(isControl(number) ? number : PRIVATE_USE + number);
        }
        return text.toString();
    }
}
