#!/usr/bin/env python3
"""Plays the example StatefulSet with processes: its own variables, names and probes, and a new IP number at each restart.

Usage: run.py UNPACKED_RELEASE EMPTY_FOLDER    (Linux, with PyYAML and curl)
"""
import os, re, subprocess, sys, time, yaml

release, folder = map(os.path.abspath, sys.argv[1:])
root = os.path.abspath(os.path.dirname(__file__) + "/../..")
braid, port = release + "/bin/braid", 17400
stateful_set = list(yaml.safe_load_all(open(root + "/release/containers/statefulset.yaml")))[-1]
variables = stateful_set["spec"]["template"]["spec"]["containers"][0]["env"]
names = [f"braid-{node}.braid.braid.svc" for node in range(3)]
numbers, pods, drawn = {}, {}, iter(range(10, 250))
base = dict(os.environ, BRAID_JAVA_OPTS=f"-Xms256m -Djdk.net.hosts.file={folder}/hosts -Dsun.net.inetaddr.ttl=1",
            BRAID_SERVER=f"{names[0]}:{port},{names[1]}:{port}", BRAID_CA=folder + "/braid-security/ca.pem",
            BRAID_TOKEN_FILE=folder + "/braid-security/first.token")


def start(node):
    numbers[node] = f"127.0.77.{next(drawn)}"
    with open(folder + "/hosts.new", "w") as hosts:
        hosts.writelines(f"{number} {names[each]}\n" for each, number in numbers.items())
    os.replace(folder + "/hosts.new", folder + "/hosts")
    env = dict(base, BRAID_CONF_DATA=f"{folder}/data{node}", BRAID_CONF_LISTEN=f"{numbers[node]}:{port}")
    for variable in variables:
        field = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
        value = variable["value"] if not field else f"braid-{node}" if field == "metadata.name" else str(node)
        value = re.sub(r"\$\((\w+)\)", lambda name: env[name[1]], value)
        env[variable["name"]] = value.replace(":7400", f":{port}").replace("/etc/braid/security", folder + "/braid-security/hosts")
    pods[node] = subprocess.Popen([braid, "node", "run"], env=env, stderr=open(f"{folder}/{node}.log", "a"))
    while pods[node].poll() is None:
        probe = subprocess.run(["curl", "-fsk", f"https://{numbers[node]}:{port + 1}/ready"], capture_output=True, text=True)
        if probe.returncode == 0:
            return print(f"braid-{node} at {numbers[node]}: {probe.stdout.strip()}", flush=True)
        time.sleep(0.2)
    sys.exit(f"braid-{node} has stopped")


def in_pod(node, *words):
    subprocess.run([braid, *words, "--server", f"{names[node]}:{port}", "--token-file", "/dev/stdin"],
                   input=open(base["BRAID_TOKEN_FILE"], "rb").read(), env=base, check=True)


os.chdir(folder)
subprocess.run([braid, "security", "init", "--hosts", ",".join(names)], check=True, stdout=subprocess.DEVNULL)
try:
    for node in range(3):
        start(node)
    in_pod(0, "cluster", "init")
    pods["bench"] = subprocess.Popen(
        [braid, "bench", root + "/workloads/neighbours/healthy.json", "--server", base["BRAID_SERVER"], "--groups", "--quiet",
         "--set", "warmup_s=8", "--set", "measure_s=36"], env=base)
    time.sleep(12)
    for node, stop in ((2, "terminate"), (1, "kill"), (0, "terminate")):
        in_pod(node, "node", "safe-to-stop", str(node), "--wait", "10m")
        getattr(pods[node], stop)()
        pods[node].wait()
        start(node)
        time.sleep(4)
    sys.exit(pods["bench"].wait())
finally:
    for pod in pods.values():
        pod.kill()
