# Three nodes and a source, with their default settings.
export BRAID_SERVER=$server
tunings=(defaults)

start() { "$braid" cluster up --dir cluster --port "$port" >/dev/null; }
stop() { "$braid" cluster down --dir cluster --delete >/dev/null; }

copy() {
    "$braid" source add bank --postgres "postgresql://postgres@$PGHOST:$PGPORT/postgres" >/dev/null
    while [[ $("$braid" source show bank) == *copying* ]]; do sleep 0.2; done
}

prepare_consumer() { "$braid" feed create all --tables "$(IFS=,; echo "${tables[*]}")" >/dev/null; }
tune() { :; }
pause() { "$braid" source pause bank >/dev/null; }
resume() { "$braid" source resume bank >/dev/null; }
