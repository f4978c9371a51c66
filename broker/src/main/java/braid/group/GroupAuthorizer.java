package braid.group;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Right.Level;
import braid.model.Token;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.GroupProtocol.ToGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a token may make a request of a group. Only the coordinator knows the group's owner and feeds, so it decides.
 *
 * @param token null in a cluster without security, and for a node's own requests
 */
record GroupAuthorizer(@Nullable Token token, ToGroup request) {
    /** Returns the owner of a group that this request makes. */
    String owner() {
        return token == null ? "" : token.owner();
    }

    /** Throws unless the request may be made of the group, which is null if there is none. */
    void check(@Nullable GroupRecord group) {
        boolean manages = request instanceof SeekGroup || request instanceof DropGroup;
        if (token == null
                || (request instanceof ShowGroup && token.mayEverywhere(Level.SEE))
                || ((manages || request instanceof GetGroupTicket) && token.mayEverywhere(Level.ADMIN))) {
            return;
        }
        boolean owned = group != null && !group.owner().isEmpty();
        if (group != null && owned && !group.owner().equals(token.owner())) {
            throw forbidden("belongs to '%s', and this token to '%s'. Use another name."
                    .formatted(group.owner(), token.owner()));
        }
        if (group != null && !owned && manages) {
            throw forbidden("has no owner, so only a token with --admin '*' may move or drop it.");
        }
        // An owner's tokens share a Kafka group, and each may read other topics of it.
        boolean needsAll = group != null && !(owned && group.kind() == Kind.KAFKA);
        if (!token.maySomewhere(Level.READ)
                || (group != null && needsAll && !feedsOf(group).stream().allMatch(this::mayRead))) {
            throw notAReader();
        }
    }

    /** Throws unless the request may make this Kafka group. One of Connect's workers names no topic. */
    void checkNew(GroupRecord group) {
        List<String> feeds = feedsOf(group);
        if (!feeds.isEmpty() && feeds.stream().noneMatch(this::mayRead)) {
            throw notAReader();
        }
    }

    private boolean mayRead(String feed) {
        return token == null || token.may(Level.READ, feed);
    }

    private List<String> feedsOf(GroupRecord group) {
        return group.summary(request.group()).feeds();
    }

    private BraidException notAReader() {
        return forbidden("is only for tokens that may read its feeds.");
    }

    private BraidException forbidden(String why) {
        return new BraidException(ErrorCode.FORBIDDEN, "Group '" + request.group() + "' " + why);
    }
}
