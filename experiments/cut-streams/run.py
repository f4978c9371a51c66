#!/usr/bin/env python3
"""Cuts an answer behind nginx in three ways, with and without TLS, and prints whether curl notices."""
import os
import socket
import ssl
import struct
import subprocess
import tempfile
import threading
import time

HEAD = b"HTTP/1.1 200 OK\r\nX-Accel-Buffering: no\r\nConnection: close\r\n"
NGINX = """daemon off; master_process off; pid pid; events {}
http { access_log off; server { listen 127.0.0.1:%d; location / { proxy_pass %s://127.0.0.1:%d; } } }"""


def answer_and_die(listener, tls, way):
    connection, _ = listener.accept()
    if tls:
        connection = tls.wrap_socket(connection, server_side=True)
    connection.recv(4096)
    connection.sendall(HEAD + (b"Transfer-Encoding: chunked\r\n\r\n3\r\n{}\n\r\n" if way == "chunks" else b"\r\n{}\n"))
    time.sleep(0.2)
    if way == "reset":
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()  # As when a process is killed, TLS sends no close_notify.


def curl_notices(tls, way):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=answer_and_die, args=(listener, tls, way), daemon=True).start()
        with open("nginx.conf", "w") as conf:
            conf.write(NGINX % (port, "https" if tls else "http", listener.getsockname()[1]))
        nginx = subprocess.Popen(["nginx", "-p", os.getcwd(), "-c", "nginx.conf", "-e", "log"])
        time.sleep(0.5)
        curl = subprocess.run(["curl", "-s", f"http://127.0.0.1:{port}/"], capture_output=True)
        nginx.terminate()
        nginx.wait()
    assert curl.stdout == b"{}\n", curl
    return curl.returncode != 0


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=x".split(), capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("cert", "key")
    for tls in (None, context):
        for way in ("close", "reset", "chunks"):
            print("TLS" if tls else "plain", way, "cut" if curl_notices(tls, way) else "looks complete")
