package braid.replication;

import braid.raft.RaftMessage;
import braid.replication.ReplicationProtocol.KnownProcess;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** The nodes that this one has had to do with. One that no shard needs any more costs no message. */
final class Contacts {
    private final int self;
    private final long incarnation;
    private final Transport transport;
    private final Contact.Listener listener;
    private final NodeProcesses processes;
    private final Int2ObjectHashMap<Contact> byNode = new Int2ObjectHashMap<>();
    private final IntHashSet needed = new IntHashSet();
    /** A copy to go through, since one contact's news may bring up another. */
    private List<Contact> all = List.of();

    Contacts(int self, long incarnation, Transport transport, Contact.Listener listener, NodeProcesses processes) {
        this.self = self;
        this.incarnation = incarnation;
        this.transport = transport;
        this.listener = listener;
        this.processes = processes;
        processes.onNews(this::onNews);
    }

    long incarnation() {
        return incarnation;
    }

    /** Returns the incarnation of the process that is reachable as a node, or 0. */
    long reached(int node) {
        Contact contact = byNode.get(node);
        return contact == null ? 0 : contact.reached();
    }

    Contact get(int node) {
        Contact contact = byNode.get(node);
        if (contact == null) {
            contact = new Contact(node, incarnation, transport, listener, processes, this::processesOfAll);
            byNode.put(node, contact);
            all = List.copyOf(byNode.values());
            all.forEach(Contact::tellAgain);
        }
        return contact;
    }

    boolean isReachable(int node) {
        Contact contact = byNode.get(node);
        return contact != null && contact.isReachable();
    }

    boolean remembersThisProcess(int node) {
        Contact contact = byNode.get(node);
        return contact != null && contact.remembersThisProcess();
    }

    boolean isDiskFull(int node) {
        Contact contact = byNode.get(node);
        return contact != null && contact.isDiskFull();
    }

    int version() {
        return transport.version();
    }

    boolean isGone(int node) {
        return transport.isGone(node);
    }

    boolean isWritable(int node) {
        return transport.isWritable(node) && !get(node).hasHadItsTurn();
    }

    void send(int node, RaftMessage raftMessage) {
        get(node).send(raftMessage);
    }

    void lose(int node) {
        Contact contact = byNode.get(node);
        if (contact != null) {
            contact.lose();
        }
    }

    /** Names a node for the next {@link #watchNeeded}. */
    void need(int node) {
        if (node != self) {
            needed.add(node);
        }
    }

    /** Exchanges heartbeats with the nodes named since the last call, and with any that want them. */
    void watchNeeded() {
        needed.forEachInt(this::get);
        all.forEach(contact -> contact.want(needed.contains(contact.node)));
        needed.clear();
    }

    void tick() {
        all.forEach(Contact::tick);
    }

    boolean isHolding() {
        for (Contact contact : all) {
            if (contact.isHolding()) {
                return true;
            }
        }
        return false;
    }

    void hurry() {
        all.forEach(Contact::hurry);
    }

    void flush(boolean ownDiskFull, boolean ownDiskSlow) {
        for (Contact contact : all) {
            contact.setOwnDisk(ownDiskFull, ownDiskSlow);
            contact.flush();
        }
    }

    private void onNews(List<KnownProcess> news) {
        for (Contact contact : all) {
            if (news.stream().anyMatch(each -> each.node() == contact.node)) {
                all.forEach(Contact::tellAgain);
                contact.onProcessesChanged();
            }
        }
    }

    private List<KnownProcess> processesOfAll() {
        return all.stream()
                .flatMap(contact -> processes.of(contact.node).stream())
                .toList();
    }
}
