import json, os, shutil, signal, socket, subprocess, sys, time

BINARY, DIRECTORY = os.environ["HANDOFFDB_BINARY"], os.environ["WORK_DIRECTORY"]
IS_CONTROL = os.environ.get("CONTROL") == "1"
sys.excepthook = lambda *details: (sys.__excepthook__(*details), print("SET-UP FAILED", flush=True), os._exit(2))
listeners = {node_id: socket.create_server(("127.0.0.1", 0)) for node_id in (1, 2, 3, 4)}
addresses = {node_id: f"127.0.0.1:{listener.getsockname()[1]}" for node_id, listener in listeners.items()}
[listener.close() for listener in listeners.values()]
processes = {}


def run_command(*words, check=True):
    result = subprocess.run([BINARY, *words, "--endpoints", ",".join(addresses.values()), "--output", "json"], capture_output=True, text=True, check=check)
    return json.loads(result.stdout or "{}")


def wait_until_healthy(stopped_id=0):
    for _ in range(100):
        nodes = run_command("node", "list", check=False).get("nodes")
        if nodes and all(node["state"] == "up" and not node["recovering_count"] for node in nodes if node["id"] != stopped_id):
            return time.sleep(1)
        time.sleep(0.2)
    raise TimeoutError("the nodes have not caught up")


def start_node(node_id):
    processes[node_id] = subprocess.Popen([
        BINARY, "server", "--cluster-id", "wallet", "--node-id", str(node_id), "--data-dir", f"{DIRECTORY}/node-{node_id}", "--listen", addresses[node_id],
        "--cache-size", "64MiB", *(["--join", addresses[2]] if node_id == 4 else
                                   ["--partitions", "1", "--initial-nodes", ",".join(f"{key}={addresses[key]}" for key in (1, 2, 3))])],
        stderr=open(f"{DIRECTORY}/node-{node_id}.log", "a"))


def stop_node(node_id, number=signal.SIGTERM):
    processes[node_id].send_signal(number)
    processes[node_id].wait(30)


for node_id in (1, 2, 3):
    start_node(node_id)
subprocess.run([BINARY, "cluster", "init", "--endpoints", addresses[1]], check=True)
wait_until_healthy()
run_command("put", "wallet", "100")
# Node 1 becomes a learner after about 5 seconds.
stop_node(1)
time.sleep(8)
stop_node(2, signal.SIGINT)
subprocess.run(["cp", "-a", DIRECTORY + "/node-2", DIRECTORY + "/old-copy"], check=True)
start_node(2)
start_node(4)
time.sleep(3)
wait_until_healthy(stopped_id=1)
run_command("partition", "move", "1", "--from", "1", "--to", "4")
run_command("put", "wallet", "70")
time.sleep(3)
print(run_command("partition", "locate", "wallet"))

keeps_node_4 = os.environ.get("KEEP_NODE_4") == "1"
for node_id in (2, 3) if keeps_node_4 else (2, 3, 4):
    stop_node(node_id, signal.SIGKILL)
for node_id in (2, 3):
    shutil.rmtree(f"{DIRECTORY}/node-{node_id}")
os.rename(DIRECTORY + "/old-copy", DIRECTORY + "/node-2")
for node_id in (2, 3) if IS_CONTROL else (1, 2, 3):
    start_node(node_id)
time.sleep(3)


def read_wallet(label):
    reply = run_command("get", "wallet", "--timeout", "3s", check=False)
    print(f"{label}: {reply.get('value') or reply}", flush=True)
    return reply.get("value")


values = [read_wallet("before the start of node 4")]
if not keeps_node_4:
    start_node(4)
time.sleep(5)
values.append(read_wallet("after the start of node 4"))
if values[-1]:
    for node_id in (2, 3, 4):
        if run_command("partition", "transfer-leader", "1", "--to", str(node_id), "--timeout", "5s", check=False):
            values.append(read_wallet(f"with leader {node_id}"))
subprocess.run([BINARY, "node", "list", "--endpoints", addresses[2]])
print(run_command("partition", "locate", "wallet", check=False))
print("exit statuses:", {node_id: process.poll() for node_id, process in processes.items()})
if "100" in values:
    print("BUG: the acknowledged value is 70, which node 4 has on its intact disk, but a read returned 100 without an error")
    sys.exit(1)
print("OK")
