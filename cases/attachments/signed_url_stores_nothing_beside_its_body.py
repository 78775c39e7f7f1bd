#!/usr/bin/env python3
"""The signer's bucket is on a real SeaweedFS. A client gets a URL that writes 10 bytes, and sends them with an unsigned header x-amz-meta-load of 900 KB.
With `bucket` it sends the URL without its first path segment, and names that in X-Forwarded-Prefix, which SeaweedFS puts back only to check the signature. That needs a signer with rights beyond its bucket.
The control adds no header. It needs `weed`.
Right (J7; docs/attachments.md: a URL works "for one object of one exact length", and Authorize counts WriteBytes): the store holds about 10 bytes more, in that object, or nothing."""
import hashlib, os, sys, urllib.parse
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from stores import *


def case(net):
    host, secret = Node(net), os.urandom(32)
    store, file = Store(net, host.ns), hashlib.sha256(secret).hexdigest()[:32]
    asked = {"method": "PUT", "file": file, "part": 0, "length": 10, "file_size": 1, "secret": base64.b64encode(secret).decode()}
    url = urllib.parse.urlsplit(json.loads(request(net, host.ns, SIGNER, "POST", "/", json.dumps(asked), {"Authorization": "Bearer sesame"})[1])["url"])
    path, headers = url.path, {} if "control" in sys.argv else {"x-amz-meta-load": os.urandom(450_000).hex()}
    if "bucket" in sys.argv:
        path, headers = path.removeprefix("/chat"), {"X-Forwarded-Prefix": "/chat"}
    put = request(net, host.ns, S3_PORT, "PUT", f"{path}?{url.query}", b"0123456789", headers)[0]
    if put == 0 or put >= 500 or not headers and put != 200:
        raise RuntimeError(f"the store answered {put}")
    entry, elsewhere = len(store.filer("GET", f"{file}/0?metadata=true")[1]), request(net, host.ns, FILER, "GET", f"/buckets/{file}/0")[0] == 200
    return entry < 10_000 and not elsewhere, f"the write of 10 bytes gave {put}; the object's entry has {entry} bytes as JSON; {'a new' if elsewhere else 'no other'} bucket has the body"


launch(case)
