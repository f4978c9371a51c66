package braid.kafka;

import org.apache.kafka.common.requests.RequestHeader;

/** One request, and where it came from. */
record Call<Q>(Broker broker, Connection connection, RequestHeader header, Q request) {
    Caller caller() {
        return connection.login.caller();
    }

    short version() {
        return header.apiVersion();
    }

    /** Logs the reason for a refusal that the client will see only as a number. */
    void complain(String what) {
        broker.complaints.log(connection, "(" + header.clientId() + ") " + what);
    }
}
