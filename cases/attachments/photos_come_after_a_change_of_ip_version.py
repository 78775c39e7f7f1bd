#!/usr/bin/env python3
"""SKEIN [control] [to6] [http1]. The signer and the store have a name with both IP versions, behind nginx. Bob fetches a photo on a carrier with IPv6, and then comes home
to a Wi-Fi with IPv4 alone (`to6`: from that Wi-Fi to a carrier with IPv6 alone). He taps a second photo. With `control` the new network has both versions.
Right (docs/attachments.md: "within about 3 s it gives up a silent connection from an address that the machine has left"): the photo comes within 15 s."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from town import *

def serve(net):
    host, root = inet.Host(net, "dual"), net.folder + "/web"
    inet.names(net, {"files.test": [host.ip6, host.ip4]})
    os.mkdir(root), open(root + "/token", "w").write("sesame")
    sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", root + "/key", "-out", root + "/cert",
       "-days", "2", "-subj", "/CN=files", "-addext", "subjectAltName=DNS:files.test")
    os.environ.update(SSL_CERT_FILE=root + "/cert", NO_PROXY="*", no_proxy="*")
    signer, store, ssl = "https://files.test", "https://files.test:8443", "ssl" if "http1" in sys.argv else "ssl http2"
    open(root + "/conf", "w").write(f"""daemon off; user root; pid {root}/pid; error_log {root}/log; events {{}}
        http {{ access_log off; client_body_temp_path {root}/body; proxy_temp_path {root}/proxy; client_max_body_size 0; ssl_certificate {root}/cert; ssl_certificate_key {root}/key;
            server {{ listen 443 {ssl}; listen [::]:443 {ssl}; location / {{ proxy_pass http://127.0.0.1:7480; }} }}
            server {{ listen 8443 {ssl}; listen [::]:8443 {ssl}; root {root}; dav_methods PUT; create_full_put_path on; }} }}""")
    for command in ["nginx", "-c", root + "/conf"], [net.binary, "signer", "--bucket", store + "/chat", "--token-file", root + "/token"]:
        net.inside(host.ns, lambda: subprocess.Popen(command, env={**os.environ, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    assert until(lambda: all(net.inside(host.ns, socket.socket).connect_ex(("127.0.0.1", port)) == 0 for port in (443, 7480)), 20), "the servers did not start"
    return signer, store

def case(net):
    inet.internet(net)
    (signer, store), photo = serve(net), os.urandom(200_000)
    first, second = ("v4", "v6") if "to6" in sys.argv else ("dual", "v4")
    ann, bob = Roamer(net, "dual").start(), Roamer(net, first).start()
    transfer = lambda p: p.app.Files(p.dir + ".files", signer, store, "sesame")
    open(ann.dir + ".jpg", "wb").write(photo)
    refs = [transfer(ann).Upload(ann.dir + ".jpg") for _ in range(2)]
    transfer(bob).Download(refs[0], bob.dir + ".1.jpg")
    bob.move("dual" if CONTROL else second), bob.node.NetworkChanged()
    assert until(lambda: net.inside(bob.ns, lambda: subprocess.run(["curl", "-s", "-m", "2", "--noproxy", "*", "--cacert", os.environ["SSL_CERT_FILE"], signer], capture_output=True)).returncode == 0, 10), "the new network does not work"
    began, t = now(), transfer(bob)
    threading.Timer(190, t.Cancel).start()
    error = attempt(t.Download, refs[1], bob.dir + ".2.jpg")
    took = now() - began
    return error is None and open(bob.dir + ".2.jpg", "rb").read() == photo and took < 15, f"the second photo ended after {took:.1f} s with the error {error}"

if __name__ == "__main__":
    launch(case)
