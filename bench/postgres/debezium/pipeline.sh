# Three Kafka brokers, and Debezium in Kafka Connect. Each phase has the settings that suit it: see journal/postgres-beside-debezium.md.
# A tuning is a list of the connector's settings. It may have flush.messages=1, with which Kafka syncs each write as Braid does.
# TUNINGS replaces those for the wait, FOR_RATE the one for the copy and the backlog, and PARTITIONS the one partition of each topic.
for_wait=poll.interval.ms=1,max.batch.size=4,producer.override.linger.ms=1
synced=flush.messages=1,producer.override.max.in.flight.requests.per.connection=1
read -ra tunings <<<"${TUNINGS:-$for_wait $for_wait,$synced}"
for_rate=${FOR_RATE:-poll.interval.ms=5,max.batch.size=4096,producer.override.linger.ms=10}

lib=$here/target/dependency
[[ -d $lib ]] || mvn -B -q -f "$here/debezium/pom.xml" org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies >&2
classes="$classes:$lib/*"
quiet=-Dorg.slf4j.simpleLogger.defaultLogLevel=warn
heap=${HEAP:-4g}
long_lived=(java "-Xms$heap" "-Xmx$heap" -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages
    -XX:+PerfDisableSharedMem "$quiet" -cp "$lib/*")
short_lived=(java -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx256m "$quiet" -cp "$lib/*")
flush=

connect() { curl -fsS -X "$1" -H 'Content-Type: application/json' "http://127.0.0.1:$((port + 8))/connectors$2" "${@:3}" >/dev/null; }

start_broker() {
    cat >"broker$1.properties" <<END
node.id=$1
process.roles=broker,controller
listeners=PLAINTEXT://127.0.0.1:$((port + $1)),CONTROLLER://127.0.0.1:$((port + 3 + $1))
controller.listener.names=CONTROLLER
controller.quorum.voters=0@127.0.0.1:$((port + 3)),1@127.0.0.1:$((port + 4)),2@127.0.0.1:$((port + 5))
log.dirs=broker$1
num.partitions=${PARTITIONS:-1}
default.replication.factor=3
min.insync.replicas=2
num.replica.fetchers=2
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
END
    "${short_lived[@]}" kafka.tools.StorageTool format --cluster-id=pgbenchpgbenchpgbenchA "--config=broker$1.properties"
    exec "${long_lived[@]}" kafka.Kafka "broker$1.properties"
}

start() {
    for node in 0 1 2; do start_broker $node >"broker$node.log" 2>&1 & done
    cat >worker.properties <<END
bootstrap.servers=$server
listeners=http://127.0.0.1:$((port + 8))
plugin.discovery=service_load
offset.storage.file.filename=connect.offsets
key.converter=org.apache.kafka.connect.json.JsonConverter
key.converter.schemas.enable=false
value.converter=org.apache.kafka.connect.json.JsonConverter
value.converter.schemas.enable=false
producer.acks=all
producer.enable.idempotence=true
producer.max.in.flight.requests.per.connection=5
producer.batch.size=262144
producer.send.buffer.bytes=-1
END
    "${long_lived[@]}" org.apache.kafka.connect.cli.ConnectStandalone worker.properties >connect.log 2>&1 &
    connect GET "" --retry 120 --retry-delay 1 --retry-all-errors 2>/dev/null
}
stop() {
    jobs -p | xargs -r kill -9
    wait
}

configure() {
    local setting json=
    for setting in ${1//,/ }; do json+=",\"${setting%%=*}\":\"${setting#*=}\""; done
    connect PUT /bank/config -d @- <<END
{"connector.class":"io.debezium.connector.postgresql.PostgresConnector","plugin.name":"pgoutput","topic.prefix":"bank",
 "database.hostname":"$PGHOST","database.port":"$PGPORT","database.user":"postgres","database.dbname":"postgres",
 "publication.name":"braid_bank","max.queue.size":"32768","statistics.metrics.enabled":"false",
 "extended.headers.enabled":"false"$json}
END
}

# The stream begins once the copy is in Debezium's queue.
copy() {
    configure "$for_rate"
    until [[ $(sql "select state from pg_stat_replication") == streaming ]]; do sleep 0.2; done
}

# The history is empty, so the copy has made no topic for it. By the end of this, the queue has long been drained.
prepare_consumer() {
    "${short_lived[@]}" org.apache.kafka.tools.TopicCommand --bootstrap-server "$server" --create --topic "${tables[3]}" >/dev/null
    sleep 2
}

tune() {
    local wanted=9223372036854775807
    [[ $1 != *flush.messages=1* ]] || wanted=1
    if [[ $wanted != "${flush:-9223372036854775807}" ]]; then
        printf '%s\n' "${tables[@]}" | xargs -P 4 -n 1 "${short_lived[@]}" org.apache.kafka.tools.ConfigCommand \
            --bootstrap-server "$server" --alter --add-config "flush.messages=$wanted" --topic >/dev/null
        flush=$wanted
    fi
    configure "$1"
}

pause() { connect PUT /bank/stop; }
resume() {
    tune "$for_rate"
    connect PUT /bank/resume
}
