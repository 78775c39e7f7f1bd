#!/usr/bin/env python3
"""A phone with an uplink of 64 kbit/s uploads a photo of 520 KB, which takes about 70 s. The bucket is behind nginx with TLS and HTTP/2, and the line never stops.
Right (docs/attachments.md: a try fails "after a minute in which no byte moved"; files/store.go: "A slow request may take as long as it needs"): the first try succeeds.
With `control` nginx speaks only HTTP/1.1. With `whole` the case waits for the call's own end, which takes over four minutes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from stores import *

NGINX = """daemon off; user root; pid {d}/nginx.pid; error_log {d}/nginx.err; events {{}}
http {{ log_format brief '$request_method $server_protocol status $status, $request_length bytes in $request_time s'; access_log {d}/access brief;
  client_body_temp_path {d}/body; proxy_temp_path {d}/proxy; fastcgi_temp_path {d}/f; uwsgi_temp_path {d}/u; scgi_temp_path {d}/s; client_max_body_size 2m;
  server {{ listen {ip}:8443 ssl {h2}; ssl_certificate {d}/cert; ssl_certificate_key {d}/key;
    location /sign {{ access_log off; proxy_pass http://127.0.0.1:7480; }}
    location / {{ proxy_set_header Host $http_host; proxy_pass http://127.0.0.1:8333; }} }} }}"""


def case(net):
    server, phone, d = Node(net), Node(net), net.folder
    origin = f"https://{server.ip}:8443"
    store = Store(net, server.ns, origin=origin)
    sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=s3", "-addext", f"subjectAltName=IP:{server.ip}",
       "-keyout", d + "/key", "-out", d + "/cert")
    with open(d + "/nginx.conf", "w") as f:
        f.write(NGINX.format(d=d, ip=server.ip, h2="" if "control" in sys.argv else "http2"))
    net.inside(server.ns, lambda: subprocess.Popen(["nginx", "-e", d + "/nginx.err", "-c", d + "/nginx.conf"]))
    os.environ.update(SSL_CERT_FILE=d + "/cert", NO_PROXY="*", no_proxy="*")
    phone.flags = ("--files-signer", origin + "/sign", "--files-allow", origin, "--files-token-file", store.token)
    phone.start()
    if not until(lambda: api(phone, "POST", "/v1/files", b"warm")[0] == 201, 40):
        raise RuntimeError("a small upload failed: %s %s" % api(phone, "POST", "/v1/files", b"warm"))
    net.inside(phone.ns, lambda: sh(*"tc qdisc add dev eth0 root tbf rate 64kbit burst 3000 latency 1s".split()))
    sent = lambda: json.loads(net.inside(phone.ns, lambda: sh(*"tc -s -j qdisc show dev eth0".split())))[0]["bytes"]
    replies, began, counts, before = [], now(), [0], len(open(d + "/access").readlines())
    net.spawn(lambda: replies.append(api(phone, "POST", "/v1/files", os.urandom(520_000), timeout=400)))
    while not replies and now() < began + (300 if "whole" in sys.argv else 110):
        sleep(5), counts.append(sent())
    least = min(b - a for a, b in zip(counts, counts[1:-1]))
    if least < 10_000:
        raise RuntimeError(f"the line moved only {least} bytes in some 5 s")
    puts = [line.strip() for line in open(d + "/access").readlines()[before:]]
    return bool(replies) and replies[0][0] == 201 and len(puts) == 2, (
        f"after {now() - began:.0f} s the call {'gave %s %s' % replies[0] if replies else 'has not ended'}; each 5 s moved at least {least} bytes, and {counts[-1]} in all; nginx logged {puts}")


launch(case, 400)
