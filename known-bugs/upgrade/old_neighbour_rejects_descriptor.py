"""O21, O8: a carrier on 92ab653 rejects the field `serial` in the descriptor that an upgraded carrier exports.

OLD_LAUNCHER is that of 92ab653. With --control, the importing carrier is upgraded too.
"""

from federation import NEW_LAUNCHER, Federation, create_chain, run_main


def run_test(old_launcher, is_control):
    with Federation(create_chain("ad"), old_launcher) as federation:
        upgraded_ids = "ad" if is_control else "a"
        federation.stop_domains(upgraded_ids)
        federation.start_domains(upgraded_ids, NEW_LAUNCHER)
        federation.run_command(NEW_LAUNCHER, "carrier", "resume", "--wait", 2, "--domain", "a")
        descriptor_file = federation.work_directory / "a.json"
        descriptor_file.write_text(
            federation.run_command(NEW_LAUNCHER, "carrier", "descriptor", "--domain", "a").stdout
        )
        launcher = NEW_LAUNCHER if is_control else old_launcher
        result = federation.run_command(launcher, "carrier", "import", descriptor_file, "--domain", "d", check=False)
        print(result.stdout)
        return result.returncode == 0


if __name__ == "__main__":
    run_main(run_test, "92ab653")
