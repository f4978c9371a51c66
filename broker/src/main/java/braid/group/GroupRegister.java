package braid.group;

import braid.group.GroupRoom.Weight;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.Kind;
import braid.shard.RegisterRoom.Limit;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The register that holds one group. Edits that come while one write is under way go together in the next. Even a
 * refused edit waits for a write, so that no answer rests on what a deposed leader believes.
 */
public final class GroupRegister {
    private static final String PREFIX = "group/";
    private static final int MAX_BYTES = 1 << 20;

    /** Changes a group, or throws a refusal. Null stands for no group. */
    interface Edit {
        @Nullable
        GroupRecord apply(@Nullable GroupRecord group);
    }

    private record Queued(Edit edit, CompletableFuture<Void> result) {}

    private final Loop loop;
    private final Shard shard;
    private final String key;
    private final GroupRoom room;
    private final DecodedGroups decoded;
    private final Edit tidy;
    private final Runnable onWritten;
    private final List<Queued> queue = new ArrayList<>();
    private @Nullable Register register;
    private @Nullable GroupRecord outline;
    private @Nullable BraidException noRoomForStreams;
    private Limit nextLimit = Limit.QUOTA;
    private long changedAt;
    private int feed;
    private boolean writing;
    private boolean refused;
    private boolean closed;

    /** Runs {@code tidy} after the edits of every write, and {@code onWritten} after their results. */
    GroupRegister(
            Loop loop,
            Shard shard,
            String group,
            GroupRoom room,
            DecodedGroups decoded,
            Edit tidy,
            Runnable onWritten) {
        this.loop = loop;
        this.shard = shard;
        this.key = PREFIX + group;
        this.room = room;
        this.decoded = decoded;
        this.tidy = tidy;
        this.onWritten = onWritten;
        load();
        changedAt = revision();
    }

    public static List<Register> allIn(Shard shard) {
        return shard.registers().under(PREFIX);
    }

    static boolean isGroup(Register register) {
        return register.key().startsWith(PREFIX);
    }

    static int sizeOf(@Nullable Register register) {
        Bytes value = register == null ? null : register.value();
        return value == null ? 0 : value.length();
    }

    static String nameOf(Register register) {
        return register.key().substring(PREFIX.length());
    }

    public static @Nullable GroupRecord decode(@Nullable Register register) {
        Bytes value = register == null ? null : register.value();
        return value == null ? null : Records.decode(GroupRecord.class, value);
    }

    @Nullable
    GroupRecord stored() {
        return decoded.get(register);
    }

    /** Returns what a {@link KafkaWatch} needs of the stored group: its Kafka members, without their partitions. */
    @Nullable
    GroupRecord outline() {
        return outline;
    }

    /** Returns the stamp of the last write, or 0 if there is no group. */
    long revision() {
        return register == null ? Put.ABSENT : register.stamp();
    }

    /** Returns whether the group is as it was at a revision, but for the coordinator's own notes on uncommitted work. */
    boolean isUnchangedSince(long revision) {
        return changedAt <= revision && revision <= revision();
    }

    boolean endsWithNotes() {
        return changedAt != revision();
    }

    int size() {
        return sizeOf(register);
    }

    /** Returns the id of the group's feed, without decoding the group. A Kafka group has 0. */
    int feed() {
        return feed;
    }

    boolean isWriting() {
        return writing;
    }

    /** Returns whether the last write failed, as the same would most likely do again now. */
    boolean wasRefused() {
        return refused;
    }

    /** Throws if the group has found no room for its feed's new streams, without which no worker can go on. */
    void requireRoomForStreams() {
        if (noRoomForStreams != null) {
            throw noRoomForStreams;
        }
    }

    CompletableFuture<Void> edit(Edit edit) {
        Queued queued = new Queued(edit, new CompletableFuture<>());
        queue.add(queued);
        if (!writing) {
            writing = true;
            loop.execute(this::write);
        }
        return queued.result;
    }

    /** Lets the next write go beyond the groups' quota, as what cures a group must. */
    void allowReserve() {
        nextLimit = Limit.RESERVE;
    }

    /** Ends writing for good: if this node leads again, it does so with a new coordinator. */
    void close() {
        closed = true;
    }

    private void write() {
        List<Queued> batch = List.copyOf(queue);
        queue.clear();
        Limit limit = nextLimit;
        nextLimit = Limit.QUOTA;
        if (closed) {
            onDoubt(batch);
            return;
        }
        List<Runnable> answers = new ArrayList<>();
        List<Queued> growing = new ArrayList<>();
        GroupRecord draft = stored();
        int bytes = size();
        for (Queued queued : batch) {
            try {
                GroupRecord edited = queued.edit.apply(draft);
                int before = bytes;
                bytes = checkedSizeOf(edited, draft);
                draft = edited;
                if (bytes > before) {
                    growing.add(queued);
                }
                answers.add(() -> queued.result.complete(null));
            } catch (RuntimeException failure) {
                BraidException refusal = RequestBoundary.refusalFor(loop, failure);
                answers.add(() -> queued.result.completeExceptionally(refusal));
            }
        }
        GroupRecord result = draft == null ? null : DroppedEpochs.raise(draft, stored(), shard, key);
        RequestBoundary.run(
                loop, () -> save(result, tidy.apply(result), limit), stamp -> onOutcome(false, answers), refusal -> {
                    if (refusal.code() == ErrorCode.TOO_LARGE) {
                        onFull(batch, growing, refusal);
                    } else if (refusal.code() == ErrorCode.INTERNAL) {
                        refuse(batch, queued -> refusal);
                    } else {
                        onDoubt(batch);
                    }
                });
    }

    /** Commits what a draft has become by tidying, if the node and the shard have room. */
    private CompletableFuture<Long> save(@Nullable GroupRecord draft, @Nullable GroupRecord tidied, Limit limit) {
        if (Objects.equals(tidied, stored())) {
            return confirm();
        }
        Bytes value = tidied == null ? null : Records.encode(GroupRecord.class, tidied);
        Weight before = GroupRoom.weightOf(register == null ? null : register.value());
        Weight after = GroupRoom.weightOf(value);
        GroupRecord present = stored();
        boolean gainsStreams = present != null
                && tidied != null
                && tidied.seats().size() > present.seats().size();
        CompletableFuture<Void> obstacle = room.obstacleTo(before, after, gainsStreams);
        if (obstacle != null) {
            return obstacle.thenCompose(gone -> closed
                    ? Futures.refused(ErrorCode.NOT_LEADER, "The group's coordinator has changed.")
                    : save(draft, tidied, limit));
        }
        BraidException full = room.refusalOf(before, after, gainsStreams);
        CompletableFuture<Long> saved;
        if (full == null) {
            List<Put> puts = new ArrayList<>(DroppedEpochs.toKeep(present, tidied, shard, key));
            puts.add(new Put(key, revision(), value));
            Runnable release = room.reserve(before, after);
            saved = shard.update(puts, limit).whenComplete((stamp, error) -> release.run());
        } else {
            saved = confirm().thenCompose(stillLeading -> CompletableFuture.failedFuture(full));
        }
        return saved.exceptionallyCompose(error -> {
            if (!gainsStreams
                    || draft == null
                    || tidied == null
                    || closed
                    || !Futures.isRefusal(error, ErrorCode.TOO_LARGE)) {
                return CompletableFuture.failedFuture(error);
            }
            if (tidied.members().isEmpty()
                    && tidied.seats().size() > draft.seats().size()) {
                // Only workers need the seats of a feed's new streams. Without any, the group can still be shown and
                // dropped.
                return save(
                        draft,
                        tidied.withSeats(tidied.seats().subList(0, draft.seats().size())),
                        limit);
            }
            noRoomForStreams = new BraidException(
                    ErrorCode.TOO_LARGE,
                    "Group '%s' has no room for the new streams of '%s'. %s"
                            .formatted(
                                    key.substring(PREFIX.length()),
                                    tidied.feed().name(),
                                    Futures.cause(error).getMessage()));
            return CompletableFuture.failedFuture(noRoomForStreams);
        });
    }

    /** After a handover that was called off, the last coordinator's write can be committed though this one has begun. */
    private CompletableFuture<Long> confirm() {
        return shard.update(List.of()).thenApply(stamp -> {
            Register present = shard.registers().get(key);
            if ((present == null ? Put.ABSENT : present.stamp()) != revision()) {
                throw new BraidException(ErrorCode.CONFLICT, "Register " + key + " has changed.");
            }
            return stamp;
        });
    }

    /** Only the edits that need room are refused for good. A running worker whose commit went with them tries again. */
    private void onFull(List<Queued> batch, List<Queued> growing, BraidException full) {
        BraidException later = new BraidException(ErrorCode.UNAVAILABLE, full.getMessage());
        refuse(batch, queued -> growing.contains(queued) ? full : later);
    }

    private void onDoubt(List<Queued> batch) {
        BraidException doubt = new BraidException(ErrorCode.NOT_LEADER, "The group's coordinator has changed.");
        refuse(batch, queued -> doubt);
    }

    private void refuse(List<Queued> batch, Function<Queued, BraidException> reasons) {
        onOutcome(
                true,
                List.of(() -> batch.forEach(queued -> queued.result.completeExceptionally(reasons.apply(queued)))));
    }

    private void onOutcome(boolean failed, List<Runnable> answers) {
        refused = failed;
        noRoomForStreams = failed ? noRoomForStreams : null;
        GroupRecord before = stored();
        load();
        GroupRecord after = stored();
        if (before == null || after == null || !after.equals(before.with(after.uncommitted()))) {
            changedAt = revision();
        }
        answers.forEach(Runnable::run);
        writing = !queue.isEmpty();
        if (writing) {
            loop.execute(this::write);
        }
        onWritten.run();
    }

    private void load() {
        register = shard.registers().get(key);
        GroupRecord stored = stored();
        outline = stored == null ? null : outlineOf(stored);
        feed = stored == null ? 0 : stored.feed().id();
    }

    private static GroupRecord outlineOf(GroupRecord group) {
        List<KafkaMember> members = group.kafka().members().stream()
                .map(member -> new KafkaMember(member.name(), List.of(), member.sessionMillis()))
                .toList();
        return GroupRecord.ofKafka(group.owner(), new KafkaGroup(0, members, List.of(), Bytes.EMPTY));
    }

    /** A resize may take a group beyond the limit. Its workers must then still be able to commit and to leave. */
    private static int checkedSizeOf(@Nullable GroupRecord group, @Nullable GroupRecord before) {
        if (group == null) {
            return 0;
        }
        int bytes = Records.encode(GroupRecord.class, group).length();
        if (bytes > MAX_BYTES
                && (before == null
                        || group.kind() == Kind.KAFKA
                        || group.members().size() > before.members().size())) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "A group's members and checkpoints may take 1 MiB. Use several groups.");
        }
        return bytes;
    }
}
