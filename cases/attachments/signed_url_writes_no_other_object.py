#!/usr/bin/env python3
"""The signer's bucket is on a real MinIO, under the prefix files/. Ann has uploaded a photo. Another client, which knows only that file's ID, gets a URL for a part of its own.
Its body is a small compressed tar, and it sends the header X-Amz-Meta-Snowball-Auto-Extract twice, first empty and then "true". MinIO checks the first value for a signature, routes by any,
and unpacks the tar into the bucket. The control sends the same body with no such header. It needs `minio` and curl.
Right (J7; docs/attachments.md: "Only a file's uploader can get a URL that writes it. Each URL works ... for one object of one exact length"): Ann's photo is still whole, and no other object appears."""
import hashlib, io, os, sys, tarfile, urllib.parse
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from stores import *

USER, PASSWORD, ORIGIN = "operator", "secret-secret", f"http://127.0.0.1:{S3_PORT}"


def case(net):
    ann, token = Node(net), net.folder + "/token"
    inside = lambda *command, **env: net.inside(ann.ns, lambda: subprocess.Popen(command, env={**os.environ, **env}, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    operator = lambda path, *args: inside("curl", "-sf", "-m", "15", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{USER}:{PASSWORD}",
                                          "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *args, ORIGIN + path).stdout.read()
    with open(token, "w") as f:
        f.write("sesame")
    inside("minio", "server", "--quiet", net.folder + "/minio", "--address", f"127.0.0.1:{S3_PORT}",
           HOME=net.folder, MINIO_ROOT_USER=USER, MINIO_ROOT_PASSWORD=PASSWORD, MINIO_UPDATE="off", MINIO_BROWSER="off")
    inside(net.binary, "signer", "--bucket", ORIGIN + "/chat/files", "--token-file", token, AWS_ACCESS_KEY_ID=USER, AWS_SECRET_ACCESS_KEY=PASSWORD).stdout.readline()
    if not until(lambda: operator("/chat", "-X", "PUT") or operator("/chat"), 60, 0.5):
        raise RuntimeError("MinIO did not start")
    ann.flags, photo = ("--files-signer", f"http://127.0.0.1:{SIGNER}", "--files-allow", ORIGIN, "--files-token-file", token), os.urandom(100_000)
    ref = json.loads(api(ann.start(), "POST", "/v1/files", photo)[1])["ref"]
    if fetch(ann, ref) != photo:
        raise RuntimeError("the photo was not stored")

    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:gz") as tar:
        for name, content in (f"files/{file_id(ref)}/0", b"gone"), ("outside/large", bytes(20_000_000)):
            entry = tarfile.TarInfo(name)
            entry.size = len(content)
            tar.addfile(entry, io.BytesIO(content))
    body, secret = packed.getvalue(), os.urandom(32)
    asked = {"method": "PUT", "file": hashlib.sha256(secret).hexdigest()[:32], "part": 0, "length": len(body), "file_size": 1, "secret": base64.b64encode(secret).decode()}
    url = urllib.parse.urlsplit(json.loads(request(net, ann.ns, SIGNER, "POST", "/", json.dumps(asked), {"Authorization": "Bearer sesame"})[1])["url"])
    headers = http.client.HTTPMessage()  # it keeps both values of a name
    for value in () if "control" in sys.argv else ("", "true"):
        headers["X-Amz-Meta-Snowball-Auto-Extract"] = value
    put = request(net, ann.ns, S3_PORT, "PUT", f"{url.path}?{url.query}", body, headers)[0]
    if put == 0 or put >= 500 or "control" in sys.argv and put != 200:
        raise RuntimeError(f"the store answered {put}")
    after, outside = fetch(ann, ref), len(operator("/chat/outside/large"))
    return after == photo and not outside, (f"the write of {len(body)} bytes gave {put}; Ann's photo {'is whole' if after == photo else f'gives {after}'}; "
                                            f"an object outside the prefix has {outside} bytes")


launch(case)
