package braid.shard;

import static org.assertj.core.api.Assertions.assertThat;

import braid.shard.Command.Update;
import braid.shard.RegisterRoom.Limit;
import braid.shard.Registers.Put;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegistersTest {
    private final Registers registers = new Registers(List.of());

    @Test
    void namesCountInStoredBytes() {
        assertThat(fill("group/" + "語".repeat(250), 0, Limit.QUOTA) * 750).isBetween(5 << 20, 6 << 20);
    }

    @Test
    void anOlderLogIsJudgedAsItWasWhenItWasWritten() {
        record OlderUpdate(List<Put> puts) {}
        Bytes older = Records.encode(OlderUpdate.class, new OlderUpdate(List.of()));
        Limit limit = Records.decode(Update.class, older).limit();

        assertThat(fill("group/" + "語".repeat(250), 0, limit)).isEqualTo((6 << 20) / (6 + 250 + 6 + 16));
        assertThat(put("intake/head", 1000, limit)).isFalse();
    }

    @Test
    void noKindTakesTheRoomOfAnother() {
        for (String kind : List.of("group/", "intake/", "trimmed/", "fence/")) {
            assertThat(fill(kind, 1000, Limit.QUOTA)).as(kind).isGreaterThan(6000);
        }
    }

    @Test
    void whatIsFullCanStillBeCuredAndRemoved() {
        fill("group/", 1000, Limit.QUOTA);

        assertThat(put("group/100000", 5000, Limit.QUOTA)).isFalse();
        assertThat(put("group/100000", 5000, Limit.RESERVE)).isTrue();
        assertThat(put("group/100001", 999, Limit.QUOTA)).isTrue();
    }

    private int fill(String prefix, int valueBytes, Limit limit) {
        int count = 0;
        while (put(prefix + (100_000 + count), valueBytes, limit)) {
            count++;
        }
        return count;
    }

    private boolean put(String key, int valueBytes, Limit limit) {
        List<Put> puts = List.of(new Put(key, Put.ANY, Bytes.of(new byte[valueBytes])));
        return registers.refusalOf(new Update(puts, limit)) == null
                && !registers.apply(1, puts).isEmpty();
    }
}
