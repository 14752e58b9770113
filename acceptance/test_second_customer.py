"""Shows that each assertion of run_second_customer can pass and can fail."""

from signal import SIGTERM

from acceptance.case import ClusterTestCase
from acceptance.second_customer import run_second_customer
from acceptance.topologies import PAIR


class SecondCustomerTest(ClusterTestCase):
    topology = PAIR
    default_sites = ("site-a", "site-b")

    def restart_leader(self):
        leader = self.cluster.find_leader("b")
        leader.send_signal(SIGTERM)
        leader.start_process()
        self.cluster.wait_until_ready()

    def test_intended_election(self):
        with run_second_customer(self.cluster, *self.default_sites, expected_elections={"b": 1}) as setups:
            self.restart_leader()
        self.assertGreater(len(setups), 5)

    def test_unintended_election(self):
        with self.assertRaisesRegex(AssertionError, r"election_counts=\{'b': \d+\}, expected \{\}"):
            with run_second_customer(self.cluster, *self.default_sites):
                self.restart_leader()

    def test_failed_setups(self):
        with self.assertRaisesRegex(AssertionError, "setups of customer=rival failed"):
            with run_second_customer(self.cluster, "site-a", "unknown-site"):
                pass
