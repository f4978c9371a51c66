package braid.group;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.Right.Level;
import braid.model.Token;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import org.junit.jupiter.api.Test;

final class OwnersTest {
    private static final Token ADMIN = Token.forEverything("ops", "", Level.ADMIN);
    private static final Token READER = Token.forEverything("search", "", Level.READ);

    @Test
    void aGroupFromBeforeTokensIsOnlyForItsNamesakeAndForAdmins() {
        GroupRecord old = GroupRecord.ofKafka("", KafkaGroup.NONE);
        DropGroup drop = new DropGroup("old", false, GroupTicket.NONE);

        assertThatCode(() -> new GroupAuthorizer(READER, new ReadKafkaGroup("search")).check(old))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> new GroupAuthorizer(READER, new ReadKafkaGroup("old")).check(old))
                .hasMessageContaining("has no owner");
        assertThatCode(() -> new GroupAuthorizer(ADMIN, drop).check(old)).doesNotThrowAnyException();
        assertThatThrownBy(() -> new GroupAuthorizer(READER, drop).check(old)).hasMessageContaining("has no owner");
    }
}
