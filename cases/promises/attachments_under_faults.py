#!/usr/bin/env python3
"""A node uploads and fetches three files at a time, while SeaweedFS, the signer and the node are killed and frozen. Then objects are damaged and deleted.
Right (docs/attachments.md): every reference gives exactly the uploaded bytes, or one of the manual's errors. A repeated call succeeds, and leaves nothing behind."""
import sys
sys.dont_write_bytecode = True
from backups import backup
from rig import *

MIB, S3, FILER = 1 << 20, "http://127.0.0.1:8333", 8888


def request(node: Node, port: int, method: str, path: str, body: object = None, headers: dict = {}) -> tuple[int, bytes]:
    """Returns status 0 if the connection failed, and what has come of a body that ends short."""
    c = http.client.HTTPConnection("127.0.0.1", port)
    c.sock = node.net.inside(node.ns, socket.socket)
    try:
        c.sock.settimeout(100), c.sock.connect(("127.0.0.1", port))
        c.request(method, path, body, {"Authorization": "Bearer " + node.token, **headers} if port != FILER else headers)
        r = c.getresponse()
        return r.status, r.read()
    except http.client.IncompleteRead as short:
        return r.status, short.partial
    except DOWN:
        return 0, b""
    finally:
        c.close()


def case(net: Net) -> tuple[bool, str]:
    token, store, wrong, calls, files = net.folder + "/token", net.folder + "/weed", [], collections.Counter(), {}
    os.mkdir(store)
    with open(token, "w") as f, open(store + "/s3.json", "w") as identities:
        f.write("sesame")
        json.dump({"identities": [{"name": "t", "credentials": [{"accessKey": "a", "secretKey": "b"}], "actions": ["Admin", "Read", "Write", "List"]}]}, identities)
    node = Node(net, "--files-signer", "http://127.0.0.1:7480", "--files-allow", S3, "--files-token-file", token, "--files-max-size", str(20 * MIB)).start()
    commands = {
        "store": "weed -logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=32 "
                 "-volume.minFreeSpace=0 -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock".split(),
        "signer": [net.binary, "signer", "--bucket", S3 + "/chat", "--token-file", token, "--max-size", str(15 * MIB)],
    }
    def start(name: str) -> subprocess.Popen:
        env = {**os.environ, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}
        return net.inside(node.ns, lambda: subprocess.Popen(commands[name], cwd=store, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    servers = {name: start(name) for name in commands}
    assert until(lambda: request(node, FILER, "PUT", "/buckets/chat/ready", b"yes")[0] == 201, 60, 0.5), "SeaweedFS did not start"

    def retry(kind: str, call) -> bool:
        """Repeats a call that returns its status, its body and whether it is done."""
        def once() -> bool:
            status, body, done = call()
            code = json.loads(body)["code"] if status >= 400 else "" if done else "cut"
            calls[f"{kind} {status} {code}".strip()] += 1
            if code not in ("", "cut", "file_store_unavailable", "unauthorized"):
                wrong.append(f"{kind} gave {status} {body[:200]}")
            return done
        if not (done := until(once, 90, 0.3)):
            wrong.append(f"a {kind} never succeeded")
        return done

    def put(data: bytes) -> str:
        def call() -> tuple[int, bytes, bool]:
            status, body = request(node, 7001, "POST", "/v1/files", data)
            if status == 201:
                files[json.loads(body)["ref"]] = data
            return status, body, status == 201
        retry("put", call)
        return next(ref for ref, known in list(files.items()) if known is data)

    def get(ref: str) -> None:
        got = bytearray()
        def call() -> tuple[int, bytes, bool]:
            status, body = request(node, 7001, "GET", "/v1/files/" + ref, None, {"Range": f"bytes={len(got)}-"} if got else {})
            got.extend(body if status in (200, 206) else b"")
            return status, body, status in (200, 206) and len(got) >= len(files[ref])
        if retry("get", call) and got != files[ref]:
            wrong.append("a file came with other bytes")

    def transfer() -> None:
        while now() < end:
            get(put(os.urandom(random.randrange(1, 9 * MIB)))), get(random.choice(list(files))), sleep(0.3)

    get(put(b"")), get(put(b"warm"))
    end = now() + 45
    threads = [net.spawn(transfer) for _ in range(3)]
    for name in "node", "signer", "node", "store", "node":
        process = servers.get(name, node.proc)
        sleep(1.5), process.send_signal(signal.SIGSTOP), sleep(2), process.send_signal(signal.SIGCONT), sleep(1), process.kill(), process.wait(), sleep(2)
        servers.update({name: start(name)}) if name in servers else node.start()
    for thread in threads:
        thread.join()
    for ref in list(files):
        get(ref)
    if left := os.listdir(node.dir + "/transfers"):
        wrong.append(f"transfers were left: {left}")

    def fails(what: str, got: tuple[int, bytes], status: int, code: str) -> None:
        if got[0] != status or code.encode() not in got[1]:
            wrong.append(f"{what} gave {got[0]} {got[1][:100]}")

    def spoiled(method: str, name: str, body: bytes | None, status: int, code: str) -> None:
        ref = put(data := os.urandom(6 * MIB))
        request(node, FILER, method, f"/buckets/chat/{base64.urlsafe_b64decode(ref.partition(':')[2])[:16].hex()}/{name}", body)
        got = request(node, 7001, "GET", "/v1/files/" + ref)
        if got[0] == 200 and data.startswith(got[1]):
            got = request(node, 7001, "GET", "/v1/files/" + ref, None, {"Range": f"bytes={len(got[1])}-"})
        fails(f"a file after {method} {name}", got, status, code)

    for name in "index", "0", "3", "6":
        spoiled("DELETE", name, None, 404, "not_found")
        for body in b"", os.urandom(MIB), os.urandom(3 * MIB):
            spoiled("PUT", name, body, 502, "file_damaged")
    for size in 16 * MIB, 21 * MIB, 60 * MIB:
        fails(f"an upload of {size} bytes", request(node, 7001, "POST", "/v1/files", bytes(size)), 413, "too_large")
    for text in "x", ref[:-1], ref[:-1] + "!":
        fails("a bad reference", request(node, 7001, "GET", "/v1/files/" + text), 400, "bad_request")

    def slowly():
        for _ in range(35):
            yield bytes(1000)
            sleep(1)
    slow = net.spawn(lambda: fails("an upload of 35 s", request(node, 7001, "POST", "/v1/files", slowly()), 201, "35000"))
    sleep(1), backup(node)
    if subprocess.run([net.binary, "node", "--dir", node.dir, *node.flags], capture_output=True).returncode == 0:
        wrong.append("a second node opened the folder")
    slow.join(), node.kill(), node.new_device().start(), get(next(iter(files)))
    return not wrong, "; ".join([*dict.fromkeys(wrong), f"{len(files)} files", str(dict(calls))])


launch(case)
