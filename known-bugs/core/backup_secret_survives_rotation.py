"""No rotation invalidates the secret in an earlier backup, from which the keys of votes, receipts and deposits are derived.

Steps:
1. Back a up.
2. Rotate its operator token, its node certificates and its CA.
3. Back a up again. --control backs up b instead, which has a secret of its own.

Expected: the two backups have different secrets.
"""

import base64
import io
import json

from federation import Federation, create_domain, create_link, create_site, require, run_script

CHUNK_HEADER_BYTES = 8
STATE_HEADER_KEY = b"m"
# StateHeader.mac_key_high and mac_key_low, which are fixed64. Only varint fields precede them.
SECRET_TAGS = (7 << 3 | 1, 8 << 3 | 1)


def read_rows(backup_file):
    rows = {}
    for line in map(json.loads, backup_file.read_text().splitlines()):
        chunk = io.BytesIO(base64.b64decode(line.get("rows", ""))[CHUNK_HEADER_BYTES:])
        while key := chunk.read(int.from_bytes(chunk.read(4), "big")):
            rows[key] = chunk.read(int.from_bytes(chunk.read(4), "big"))
    return rows


def read_secret(backup_file):
    header = io.BytesIO(read_rows(backup_file)[STATE_HEADER_KEY])
    while (tag := header.read(1)[0]) & 7 == 0:
        while header.read(1)[0] & 0x80:
            pass
    high_bytes = header.read(8)
    require((tag, header.read(1)[0]) == SECRET_TAGS, f"the StateHeader of backup_file={backup_file} has no secret")
    return high_bytes + header.read(8)


def check_rotation(is_control):
    sites = [create_site("stadium", "a"), create_site("studio", "b")]
    with Federation([create_domain(i) for i in "ab"], [create_link("a-b", "a", "b")], sites) as federation:
        old_secret = read_secret(federation.create_backup("a"))
        federation.run_carrier("a", "token", "rotate", "second")
        for step in ("renew", "stage-ca", "activate-ca", "retire-ca"):
            federation.run_carrier("a", "certificate", step)
        is_rotated = read_secret(federation.create_backup("b" if is_control else "a")) != old_secret
        print(f"expected another secret, got is_rotated={is_rotated}")
        return is_rotated


run_script(check_rotation)
