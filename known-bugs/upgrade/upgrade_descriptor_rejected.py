"""O21, O8, O15: an upgraded carrier and one on 92ab653 cannot exchange the descriptors that their own commands export.

OLD_LAUNCHER is that of 92ab653. Topology: the domains a and d, joined by the link ad.

Steps:
1. The domain a is upgraded, and d stays on 92ab653. --control upgrades d too.
2. The carrier a exports its descriptor and d imports it, as step 4 of "Upgrading from 92ab653" says.
3. The carrier d runs `certificate stage-ca` and exports its descriptor, and a imports it.

Expected: both imports succeed, because carriers can upgrade in any order. It is also accepted if the changelog tells the carriers
to edit `serial` while a neighbour runs 92ab653.

At adc90eb: d rejects the descriptor of a with "serial: is not a known field". The domain a rejects that of d with 409 "serial: 0
equals the imported serial, but the descriptor adds a CA; ask d for its current descriptor", although it is the current one. So
the upgraded carrier cannot publish a new node, link, site or CA, and the old one cannot replace its CA, without editing the files.

Cause: DescriptorSerials.exportDescriptor always writes `serial`, which the strict parser of 92ab653 rejects, and
DescriptorSerials.checkNotOutdated allows no new CA between two descriptors without a serial. afa51d9 has the same code.
"""

from pathlib import Path

from federation import NEW_LAUNCHER, Federation, create_domain, create_link, create_site, run_main

TOPOLOGY = {
    "domains": [create_domain(domain_id) for domain_id in "ad"],
    "links": [create_link("ad")],
    "sites": [create_site("stadium", "a"), create_site("studio", "d")],
}


def is_documented():
    steps = Path("CHANGELOG.md").read_text().split("### Upgrading from `92ab653`")[-1].split("\n### ")[0]
    return "`serial`" in steps


def run_test(old_launcher, is_control):
    with Federation(TOPOLOGY, old_launcher) as federation:
        launchers = {"a": NEW_LAUNCHER, "d": NEW_LAUNCHER if is_control else old_launcher}

        def send_descriptor(sender_id, receiver_id):
            descriptor_file = federation.work_directory / f"{sender_id}.json"
            descriptor_file.write_text(
                federation.run_command(launchers[sender_id], "carrier", "descriptor", "--domain", sender_id).stdout
            )
            result = federation.run_command(
                launchers[receiver_id], "carrier", "import", descriptor_file, "--domain", receiver_id, check=False
            )
            print(f"{receiver_id} imports {sender_id}: exit code {result.returncode}: {result.stdout.strip()}")
            return result.returncode

        upgraded_ids = "ad" if is_control else "a"
        federation.stop_domains(upgraded_ids)
        federation.start_domains(upgraded_ids, NEW_LAUNCHER)
        federation.run_command(NEW_LAUNCHER, "carrier", "resume", "--wait", 2, "--domain", "a")
        exit_codes = [send_descriptor("a", "d")]
        federation.run_command(launchers["d"], "carrier", "certificate", "stage-ca", "--domain", "d")
        exit_codes.append(send_descriptor("d", "a"))
        return exit_codes == [0, 0] or is_documented()


if __name__ == "__main__":
    run_main(run_test, "92ab653")
