"""nginx before a function."""

import shutil
import socket

from kit.case import free_port, given, needs, scratch, spawn, until


def nginx_before(upstream, settings=""):
    """Gives its URL."""
    program, folder, port = needs(shutil.which("nginx"), "nginx"), scratch(), free_port()
    temporary = "".join(
        f"{it}_temp_path {folder}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    with open(folder + "/nginx.conf", "w") as file:
        file.write(
            f"""user root root; daemon off; master_process off; pid {folder}/pid;
            error_log {folder}/log; events {{}}
            http {{ access_log off; {temporary}
              server {{ listen 127.0.0.1:{port};
                location / {{ proxy_pass {upstream}; {settings} }}
                location @sorry {{ default_type text/html; return 200 "<h1>Sorry</h1>"; }} }} }}"""
        )
    spawn(program, "-e", folder + "/log", "-p", folder, "-c", folder + "/nginx.conf")
    given(until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0), "nginx didn't start")
    return f"http://127.0.0.1:{port}/"
