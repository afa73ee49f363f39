"""The base of the tests that switch a local cluster to a later release, whose protocol differs."""

from harness import BIN_DIRECTORY, run_command, wait_until
from membership_case import MembershipTestCase

ROLES = ["producer", "replica", "prover", "validator", "aggregator"]
VERSION = run_command("--version")["version"]
MAJOR_VERSION, MINOR_VERSION, _ = map(int, VERSION.split("."))
RELEASE, NEXT_RELEASE, THIRD_RELEASE = (f"{MAJOR_VERSION}.{MINOR_VERSION + step}" for step in range(3))


class UpgradeTestCase(MembershipTestCase):
    def create_programs(self, release=NEXT_RELEASE):
        directory = self.get_path("programs") / release
        if not directory.exists():
            directory.mkdir(parents=True)
            for role in ROLES:
                (directory / f"proofledger-{role}").symlink_to(BIN_DIRECTORY / "proofledger-next-release")
        return directory

    def install_release(self, names, release=NEXT_RELEASE, directory=None):
        self.cluster.run_command("cluster", "install", release, directory or self.create_programs(release), node=names)

    def list_validators(self):
        return {row["name"]: row for row in self.cluster.run_command("validators", "list")["validators"]}

    def install_until_reported(self, release=NEXT_RELEASE, excluded_names=(), directory=None):
        """Installs `release` on all other nodes, and waits until each holder has their reports."""
        names = [name for name in self.list_names(None) if name not in excluded_names]
        self.install_release(names, release, directory)
        self.wait_until_reported(names, release)
        return names

    def wait_until_reported(self, names, release):
        for holder in self.cluster.list_nodes("producer") + self.cluster.list_nodes("archive"):
            def has_all_reports():
                members = self.cluster.fetch_json(holder["name"], "/v1/members")
                return all(release in member["ready_releases"] for member in members["validators"] + members["servers"]
                           if member["name"] in names)

            wait_until(f"{holder['name']} has all reports of release {release}", has_all_reports)

    def find_status(self, name):
        """Returns an empty status while the node switches."""
        try:
            return self.cluster.fetch_node_status(name)
        except OSError:
            return {}

    def wait_until_running(self, names, release=NEXT_RELEASE):
        for name in names:
            def is_running():
                status = self.find_status(name)
                return status.get("ready") and status["version"] == f"{release}.0"

            wait_until(f"{name} is ready with release {release}", is_running)

    def wait_for_new_vote(self, name):
        vote_count = self.find_status(name).get("votes_total", 0)
        wait_until(f"{name} votes", lambda: self.find_status(name).get("votes_total", 0) > vote_count)

    def wait_until_awaiting(self, name, state):
        return wait_until(f"{name} reports {state}",
                          lambda: (status := self.find_status(name)).get("state") == state and status)

    def read_log(self, name):
        return (self.cluster.directory / f"logs/{name}.log").read_text()
