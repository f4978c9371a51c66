package braid.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PageReader;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import braid.wire.Envelope;
import braid.wire.MalformedException;
import braid.wire.Vocabulary;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damaged input is read as something, or refused in the one way that callers expect. Nothing else may be thrown. */
class ParserFuzzTest {
    private static final int ROUNDS = 50_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Nonsense nonsense = new Nonsense(random);

    @Test
    void everyMessageSurvivesEncodingAndItsDamagedFrameDoesNoHarm() {
        List<Class<?>> types = Nonsense.messageTypes();
        int refused = 0;
        for (int round = 0; round < ROUNDS; round++) {
            Bytes frame = encode(new Envelope(random.nextInt(-2, 3), nonsense.message(types)));
            assertThat(encode(Vocabulary.read(frame.reader()))).isEqualTo(frame);
            refused += isRefused(() -> Vocabulary.read(nonsense.damage(frame).reader())) ? 1 : 0;
        }
        assertThat(refused).isBetween(ROUNDS / 10, ROUNDS - 1);
    }

    @Test
    void aDamagedCursorIsNeverTakenForAnother() {
        for (int round = 0; round < ROUNDS; round++) {
            Position position =
                    new Position(random.nextLong(1L << 62), random.nextLong(1L << 40), random.nextLong(1L << 48));
            Cursor cursor = new Cursor(random.nextLong(1L << 48), random.nextInt(-9, 99), position, random.nextInt(9));
            assertThat(Cursor.parse(cursor.toString())).isEqualTo(cursor);
            Bytes text = nonsense.damage(Bytes.utf8(cursor.toString()));
            Bytes bytes = nonsense.damage(Bytes.of(cursor.toBytes()));
            try {
                assertThat(round % 2 == 0 ? Cursor.parse(text.text()) : Cursor.fromBytes(bytes.copy()))
                        .isEqualTo(cursor);
            } catch (BraidException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.CURSOR_DAMAGED);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LZ4", "ZSTD"})
    void aDamagedPageDoesNoHarm(Codec codec) {
        ByteWriter changes = new ByteWriter();
        ChangeFormat.write(
                changes,
                Bytes.utf8("key"),
                Bytes.utf8("value ".repeat(codec == Codec.LZ4 ? 9 : 15)),
                List.of(new Header("a", Bytes.utf8("b"))));
        ChangeFormat.write(changes, Bytes.utf8("key"), null, List.of());
        Piece loose = Piece.of(List.of(new Run(5, 1, 1, 2, changes.view()))).get(0);
        Page page = Page.of(
                Position.START,
                Position.passed(9),
                Lineage.NONE,
                codec == Codec.LZ4 ? List.of(loose) : List.of(loose.compressed()));
        Piece piece = page.pieces().get(0);
        Bytes raw = codec.expand(piece.body(), page.rawBytes());
        int refused = 0;
        for (int round = 0; round < ROUNDS; round++) {
            Bytes body = round % 2 == 0
                    ? nonsense.damage(piece.body())
                    : codec.compress(nonsense.damage(raw)).bytes();
            Piece bad = round % 3 == 0
                    ? new Piece(
                            5,
                            1,
                            2,
                            raw.length(),
                            nonsense.damage(piece.index()),
                            0,
                            false,
                            piece.packing(),
                            piece.body())
                    : piece.withBody(body);
            Page damaged = new Page(page.from(), page.to(), null, Lineage.NONE, List.of(bad));
            refused += isRefused(() -> readAll(damaged)) ? 1 : 0;
        }
        assertThat(refused).isBetween(ROUNDS / 10, ROUNDS - 1);
    }

    private static void readAll(Page page) {
        PageReader reader = new PageReader();
        reader.open(page, Position.START);
        while (reader.next()) {
            assertThat(reader.change().headers()).doesNotContainNull();
        }
    }

    private static boolean isRefused(Runnable parse) {
        Throwable thrown = catchThrowable(parse::run);
        if (thrown != null) {
            assertThat(thrown).isInstanceOf(MalformedException.class);
        }
        return thrown != null;
    }

    private static Bytes encode(Envelope envelope) {
        ByteWriter out = new ByteWriter();
        Vocabulary.write(out, envelope);
        return out.view();
    }
}
