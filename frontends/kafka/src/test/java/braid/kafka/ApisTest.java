package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.BraidException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class ApisTest {
    @Test
    void headersHaveTheVersionsThatKafkasOwnTableGives() {
        Apis apis = new Apis(true);
        Set<ApiKeys> answered = EnumSet.noneOf(ApiKeys.class);
        for (ApiKeys api : ApiKeys.values()) {
            for (short version : api.allVersions()) {
                Head head;
                try {
                    head = apis.readHead(
                            ByteBuffer.allocate(11).putShort(0, api.id).putShort(2, version));
                } catch (BraidException notAnswered) {
                    continue;
                }
                if (head.isKnown()) {
                    answered.add(api);
                    assertThat(head.isFlexible()).isEqualTo(api.requestHeaderVersion(version) == 2);
                    assertThat(head.replyHeaderVersion()).isEqualTo(api.responseHeaderVersion(version));
                }
            }
        }
        assertThat(answered).hasSize(31);
    }
}
