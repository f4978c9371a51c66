package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.IDEMPOTENT_WRITE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import braid.model.Feed;
import braid.model.Right.Level;
import braid.model.Token;
import braid.protocol.SecurityProtocol.Identity;
import braid.protocol.SecurityProtocol.WhoAmI;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;

/** A token's rights as Kafka's sets of operations, one bit for each. This only reports them: the node enforces them. */
record AuthorizedOperations(Token token) {
    /** Only those who may use a group can describe it. */
    static final int ON_GROUP = bit(DESCRIBE) | bit(READ) | bit(DELETE);

    private static final AuthorizedOperations ALL = new AuthorizedOperations(Token.forEverything("", "", Level.ADMIN));

    /** Asks the node for the caller's token, unless the request does not want them or the cluster has no tokens. */
    static CompletableFuture<AuthorizedOperations> of(Call<?> call, boolean wanted) {
        return wanted && call.broker().context.isSecured()
                ? call.caller()
                        .client
                        .call(new WhoAmI())
                        .thenApply(Identity::token)
                        .thenApply(AuthorizedOperations::new)
                : completedFuture(ALL);
    }

    int onCluster() {
        return bit(DESCRIBE)
                | bit(DESCRIBE_CONFIGS)
                | (token.maySomewhere(Level.WRITE) ? bit(IDEMPOTENT_WRITE) : 0)
                | (token.mayEverywhere(Level.ADMIN) ? bit(CREATE) : 0);
    }

    /** Takes a topic that the caller may see. */
    int onTopic(Feed topic) {
        return bit(DESCRIBE)
                | bit(DESCRIBE_CONFIGS)
                | (token.may(Level.READ, topic.name()) ? bit(READ) : 0)
                | (token.may(Level.WRITE, topic.name()) && topic.isTable() ? bit(WRITE) : 0)
                | (token.may(Level.ADMIN, topic.name())
                        ? bit(CREATE) | bit(DELETE) | bit(AclOperation.ALTER) | bit(AclOperation.ALTER_CONFIGS)
                        : 0);
    }

    private static int bit(AclOperation operation) {
        return 1 << operation.code();
    }
}
