#!/usr/bin/env python3
"""The signer and the object store are behind nginx, with TLS and HTTP/2. Bob's app fetches a photo on Wi-Fi. His phone then moves to another network, and the app calls
NetworkChanged. Messages arrive at once, and one has a second photo, which he taps. After 70 s of waiting he cancels and taps again, and the app even opens its Files anew.
Right (docs/attachments.md: "After a failure or a kill: make the same call again"): the second photo comes, at the latest in the 70 s after that second tap.
With `control` the phone stays on Wi-Fi. With `http1` nginx offers no HTTP/2. With `long` he taps every 70 s until the photo comes, for up to 20 minutes. It needs nginx and openssl."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from town import *

TAPS = 17 if "long" in sys.argv else 2

def serve(net):
    """Returns the signer's URL and the store's. nginx's WebDAV stands in for the bucket."""
    host, root = inet.Host(net, "v4"), net.folder + "/web"
    os.mkdir(root), open(root + "/token", "w").write("sesame")
    sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", root + "/key", "-out", root + "/cert",
       "-days", "2", "-subj", "/CN=files", "-addext", "subjectAltName=IP:" + host.ip4)
    os.environ["SSL_CERT_FILE"], signer, store = root + "/cert", f"https://{host.ip4}", f"https://{host.ip4}:8443"
    ssl = "ssl" if "http1" in sys.argv else "ssl http2"
    open(root + "/conf", "w").write(f"""daemon off; user root; pid {root}/pid; error_log {root}/log; events {{}}
        http {{ access_log off; client_body_temp_path {root}/body; proxy_temp_path {root}/proxy; client_max_body_size 0; ssl_certificate {root}/cert; ssl_certificate_key {root}/key;
            server {{ listen 443 {ssl}; location / {{ proxy_pass http://127.0.0.1:7480; }} }}
            server {{ listen 8443 {ssl}; root {root}; dav_methods PUT; create_full_put_path on; }} }}""")
    for command in ["nginx", "-c", root + "/conf"], [net.binary, "signer", "--bucket", store + "/chat", "--token-file", root + "/token"]:
        net.inside(host.ns, lambda: subprocess.Popen(command, env={**os.environ, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    assert until(lambda: all(net.inside(host.ns, socket.socket).connect_ex(("127.0.0.1", port)) == 0 for port in (443, 7480)), 20), "the servers did not start"
    return signer, store

def case(net):
    town, photo = Town(net), os.urandom(200_000)
    signer, store = serve(net)
    ann, bob = town.phone().start(), town.phone().start()
    ann.app.Foreground(), bob.app.Foreground()
    id, transfer = town.channel("lunch", [ann, bob]), lambda p: p.app.Files(p.dir + ".files", signer, store, "sesame")
    def post(count):
        open(ann.dir + ".jpg", "wb").write(photo)
        ann.app.Send(id, transfer(ann).Upload(ann.dir + ".jpg"), "", "")
        assert until(lambda: len(bob.texts(id)) == count, 20), "the message did not come"
        return bob.texts(id)[-1]
    transfer(bob).Download(post(1), bob.dir + ".1.jpg")
    if not CONTROL:
        bob.move("v4"), bob.node.NetworkChanged()
    ref, began, ends = post(2), now(), []
    net.inside(bob.ns, lambda: socket.create_connection((signer[8:], 443), 5)).close()  # The new network reaches the servers.
    while len(ends) < TAPS and None not in ends:
        t = transfer(bob)
        impatience = threading.Timer(70, t.Cancel)
        impatience.start(), ends.append(attempt(t.Download, ref, bob.dir + ".2.jpg")), impatience.cancel()
    came = ends[-1] is None and open(bob.dir + ".2.jpg", "rb").read() == photo
    return came, f"the second photo {'came after' if came else 'had not come after'} {now() - began:.1f} s and {len(ends)} tap(s)"

launch(case, 70 * TAPS + 60)
