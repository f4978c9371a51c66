package braid.server;

import braid.host.real.Address;
import java.util.Optional;

/** A frontend's two settings. By default it is at the node's own addresses, a fixed number of ports further. */
public record FrontendSettings(int portOffset, Setting<Optional<Address>> listen, Setting<Address> advertise) {
    /** Returns where the frontend listens, unless it is off. */
    public Optional<Address> listenIn(Configuration file) {
        return file.get(listen).orElseGet(() -> Optional.of(shifted(Settings.listenIn(file), file)));
    }

    /** Returns the address that clients are told, unless the frontend is off. */
    public Optional<Address> advertisedIn(Configuration file) {
        return listenIn(file).map(local -> file.get(advertise).orElseGet(() -> reachedAt(local, file)));
    }

    private Address reachedAt(Address local, Configuration file) {
        Address node = Settings.advertisedIn(file);
        if (file.get(listen).isEmpty()) {
            return shifted(node, file);
        }
        return local.isWildcard() ? new Address(node.host(), local.port()) : local;
    }

    private Address shifted(Address own, Configuration file) {
        if (own.port() + portOffset > 65_535) {
            throw file.invalid("There is no port left above " + own + ". Set " + listen.name() + ".");
        }
        return new Address(own.host(), own.port() + portOffset);
    }
}
