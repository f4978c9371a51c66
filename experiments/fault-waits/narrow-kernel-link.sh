#!/usr/bin/env bash
# Three nodes in network namespaces, where the kernel narrows what some of them send for 8 s. Needs root.
#     unshare -n narrow-kernel-link.sh BRAID RATE "NODES" [SETTING]
set -euo pipefail
braid=$1 rate=$2 narrowed=$3 setting=${4:-}
work=$(mktemp -d)
pids=()
trap 'kill -9 "${pids[@]}"; rm -rf "$work"' EXIT

ip link set lo up
ip link add name hub type bridge
ip address add 10.9.0.100/24 dev hub
ip link set hub up
servers=10.9.0.1:7400,10.9.0.2:7400,10.9.0.3:7400
for node in 0 1 2; do
    printf '%s\n' "id = $node" "data = $work/data$node" "listen = 10.9.0.$((node + 1)):7400" \
        "cluster.founders = $servers" "insecure = true" "$setting" >"$work/$node.conf"
    BRAID_JAVA_OPTS="-Xms512m -Xmx512m" unshare -n sh -c "sleep 1; ip link set lo up; ip link set eth0 up
        ip address add 10.9.0.$((node + 1))/24 dev eth0; exec $braid node run --config $work/$node.conf" >"$work/$node.log" 2>&1 &
    pids+=($!)
    sleep 0.2
    ip link add name "port$node" master hub up type veth peer name eth0 netns $!
done
export BRAID_SERVER=$servers
sleep 6
"$braid" cluster init >/dev/null 2>&1 || tail -n 2 "$work/0.log" # Releases before 0.6.0 have no such command.

BRAID_JAVA_OPTS="-Xmn512m -Xms1g -Xmx2g" "$braid" bench "$(dirname "$0")/../../workloads/faults/peak.json" --server $servers \
    --rate-scale 0.02 --set 'events=[]' --set nodes=3 --set writers=16 --set measure_s=14 2>&1 | while read -r line; do
    echo "$line"
    for node in $narrowed; do
        case $line in
            "2 s "*) nsenter -n -t "${pids[node]}" tc qdisc add dev eth0 root tbf rate "$rate" burst 32k latency 50ms ;;
            "10 s "*) nsenter -n -t "${pids[node]}" tc qdisc del dev eth0 root ;;
        esac
    done
done
