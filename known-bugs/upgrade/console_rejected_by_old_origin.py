"""The console cannot buy a quoted change with a credit at an origin on adc90eb, which lacks the field max_cost_micros.

OLD_LAUNCHER is that of adc90eb. The script makes the calls of the page. With --control, the origin is upgraded first.
"""

import http.client
import json
import re
import subprocess

from federation import NEW_LAUNCHER, Federation, SetupError, create_chain, create_request, run_main, wait_until


def call_console(port, token, operation, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request("POST", f"/api/{operation}", json.dumps(body), {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    return response.status, json.load(response)


def buy_revision(port, token, group_id, revision):
    row = {"origin": "a", "feed_id": "match", "revision": revision}
    status, members = call_console(port, token, "quote", {"feeds": [row]})
    if status != 200:
        raise SetupError(f"the quote got status={status}: {members}")
    member = {"id": "match", "revision": row["revision"] | {"max_cost_micros": members[0]["max_cost_micros"]}}
    status, group = call_console(port, token, "book", {"origin": "a", "group_id": group_id, "members": [member]})
    print(f"status={status} detail={group.get('detail')}")
    return status == 200 and group["outcome"] == "confirmed"


def run_test(old_launcher, is_control):
    with Federation(create_chain("ad"), old_launcher) as federation:
        federation.reserve_bandwidth("match", create_request(0, 2))
        if is_control:
            federation.upgrade_domains()
        port = federation.base_port + 90
        log_file = federation.work_directory / "console.log"
        command = [NEW_LAUNCHER, "console", "--dir", federation.directory, "--no-browser", "--port", str(port)]
        with log_file.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as console:
            try:
                match = wait_until(
                    "the console prints its link", lambda: re.search(r"#key=(\S+)\n", log_file.read_text())
                )
                token = call_console(port, match[1], "session")[1]["token"]
                for _ in range(2):
                    if not buy_revision(port, token, "extra", {"extend_s": 1800}):
                        raise SetupError("the extension or its repetition was not confirmed")
                return buy_revision(port, token, "reduction", {"mbps": 1})
            finally:
                console.kill()


if __name__ == "__main__":
    run_main(run_test, "adc90eb")
