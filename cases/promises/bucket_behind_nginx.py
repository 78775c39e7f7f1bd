"""A signer and a bucket behind nginx with TLS, and a phone's node that uses them. nginx's WebDAV stands in for the object store."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "promises"))
from stores import *

NGINX = """daemon off; user root; pid {d}/nginx.pid; error_log {d}/nginx.err; events {{}}
http {{ log_format brief '$connection $request_method $uri $status $body_bytes_sent $request_time'; access_log {d}/access brief;
  client_body_temp_path {d}/body; proxy_temp_path {d}/proxy; fastcgi_temp_path {d}/f; uwsgi_temp_path {d}/u; scgi_temp_path {d}/s; client_max_body_size 2m;
  proxy_read_timeout 600s; ssl_certificate {d}/cert; ssl_certificate_key {d}/key;
  server {{ listen {ip}:443 ssl {h2}; access_log off; location / {{ proxy_pass http://127.0.0.1:7480; }} }}
  server {{ listen {ip}:8443 ssl {h2}; root {d}/bucket; dav_methods PUT; create_full_put_path on;
    location / {{ if (-f $request_filename.hangs) {{ proxy_pass http://127.0.0.1:9; }} }} }} }}"""


def setting(net, http2=True):
    """Returns the server's host and the phone. A read of an object beside which a file OBJECT.hangs lies gets no answer."""
    server, phone, d = Node(net), Node(net), net.folder
    signer, origin = f"https://{server.ip}", f"https://{server.ip}:8443"
    os.mkdir(d + "/bucket")
    sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=s3", "-addext", f"subjectAltName=IP:{server.ip}",
       "-keyout", d + "/key", "-out", d + "/cert")
    with open(d + "/nginx.conf", "w") as conf, open(d + "/token", "w") as token:
        conf.write(NGINX.format(d=d, ip=server.ip, h2="http2" if http2 else "")), token.write("sesame")
    os.environ.update(SSL_CERT_FILE=d + "/cert", NO_PROXY="*", no_proxy="*", AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b")
    server.hung = net.inside(server.ns, lambda: socket.create_server(("127.0.0.1", 9)))
    for command in ["nginx", "-e", d + "/nginx.err", "-c", conf.name], [net.binary, "signer", "--bucket", origin + "/chat", "--token-file", token.name]:
        net.inside(server.ns, lambda: subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    phone.flags = ("--files-signer", signer, "--files-allow", origin, "--files-token-file", token.name)
    phone.start()
    if not until(lambda: api(phone, "POST", "/v1/files", b"warm")[0] == 201, 40):
        raise RuntimeError("a small upload failed")
    return server, phone


def upload(phone, content):
    status, reply = api(phone, "POST", "/v1/files", content)
    if status != 201:
        raise RuntimeError(f"an upload gave {status} {reply}")
    return json.loads(reply)["ref"]


def tap(net, phone, ref):
    """Fetches a file in the background. The list gets the status, the body and the seconds."""
    ended, began = [], now()
    net.spawn(lambda: ended.append((*api(phone, "GET", "/v1/files/" + ref, timeout=1500), round(now() - began))))
    return ended


def told(ended):
    return "no end" if not ended else f"{ended[0][0]} with {len(ended[0][1])} bytes after {ended[0][2]} s" + (f" {ended[0][1]}" if ended[0][0] >= 400 else "")
