package braid.group;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.protocol.GroupProtocol.KafkaGroup;
import org.junit.jupiter.api.Test;

final class OwnersTest {
    private static final String ADMIN = "";

    @Test
    void aGroupFromBeforeTokensIsWorkedByAnyReaderButManagedOnlyByAnAdmin() {
        GroupRecord old = GroupRecord.ofKafka("", KafkaGroup.NONE);

        assertThatCode(() -> Edits.checkOwner(old, "old", "search")).doesNotThrowAnyException();
        assertThatCode(() -> Edits.checkManager(old, "old", ADMIN)).doesNotThrowAnyException();
        assertThatThrownBy(() -> Edits.checkManager(old, "old", "search")).hasMessageContaining("--admin '*'");
    }
}
