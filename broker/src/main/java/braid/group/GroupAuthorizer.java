package braid.group;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Right.Level;
import braid.model.Token;
import braid.protocol.GroupProtocol.DeclareGroup;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.SetGroupOwner;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.GroupProtocol.SkipChange;
import braid.protocol.GroupProtocol.ToGroup;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Whether a token may make a request of a group. Only the coordinator knows the group's owner and feeds, so it decides.
 *
 * @param token null in a cluster without security, and for a node's own requests
 */
record GroupAuthorizer(@Nullable Token token, ToGroup request) {
    /** Returns the owner of a group that this request makes. One that an admin of the cluster declares has none yet. */
    String owner() {
        return token == null || (request instanceof DeclareGroup && token.mayEverywhere(Level.ADMIN))
                ? ""
                : token.owner();
    }

    /** Throws unless the request may be made of the group, which is null if there is none. */
    void check(@Nullable GroupRecord group) {
        boolean manages = request instanceof SeekGroup
                || request instanceof SkipChange
                || request instanceof DropGroup
                || request instanceof SetGroupOwner
                || request instanceof DeclareGroup;
        if (token == null
                || (isOfFrontends() && group != null)
                || (request instanceof ShowGroup && token.mayEverywhere(Level.SEE))
                || ((manages || request instanceof GetGroupTicket) && token.mayEverywhere(Level.ADMIN))) {
            return;
        }
        if (group != null && !token.owns(request.group(), group.owner())) {
            throw forbidden(
                    group.owner().isEmpty()
                            ? "has no owner yet. Ask an admin to run 'braid group set' on it with --owner %s."
                                    .formatted(token.owner())
                            : "belongs to '%s', and this token to '%s'. Use another name."
                                    .formatted(group.owner(), token.owner()));
        }
        // An owner's tokens share a Kafka group, and each may read other topics of it.
        boolean isShared = group != null && group.kind() == Kind.KAFKA && !manages;
        List<String> feeds = feedsOf(group);
        if (!token.maySomewhere(Level.READ)
                || !(isShared ? mayReadAny(feeds) : feeds.stream().allMatch(this::mayRead))) {
            throw notAReader();
        }
    }

    /** Throws unless the request may make this Kafka group, or change it so. */
    void checkWrite(@Nullable GroupRecord before, GroupRecord after) {
        if ((before == null && !mayReadAny(feedsOf(after)))
                || !closedOffsetsOf(before).equals(closedOffsetsOf(after))) {
            throw notAReader();
        }
    }

    /** A Kafka frontend stores a group in its own name if that needs the rights of several of its callers. */
    private boolean isOfFrontends() {
        return token != null && token.name().equals(Token.FRONTENDS);
    }

    /** Returns the offsets in topics that the token may not read. A reading dates those of earlier releases. */
    private Set<KafkaOffset> closedOffsetsOf(@Nullable GroupRecord group) {
        return group == null || token == null
                ? Set.of()
                : group.kafka().offsets().stream()
                        .filter(offset -> !mayRead(offset.feed()))
                        .map(offset -> offset.withUncheckedAt(0))
                        .collect(Collectors.toSet());
    }

    /** The group of Connect's workers names no topic. */
    private boolean mayReadAny(List<String> feeds) {
        return feeds.isEmpty() || feeds.stream().anyMatch(this::mayRead);
    }

    private boolean mayRead(String feed) {
        return token == null || token.may(Level.READ, feed);
    }

    private List<String> feedsOf(@Nullable GroupRecord group) {
        return group == null ? List.of() : group.summary(request.group()).feeds();
    }

    private BraidException notAReader() {
        return forbidden("is only for tokens that may read its feeds.");
    }

    private BraidException forbidden(String why) {
        return new BraidException(ErrorCode.FORBIDDEN, "Group '" + request.group() + "' " + why);
    }
}
