"""The cursors of a stream and a statement, after a restore has lost the blocks that they depend on."""

from api_client import call_operation
from harness import wait_until
from restore_case import RestoreTestCase


class RestoredCursorTest(RestoreTestCase):
    def call(self, name, **parameters):
        def try_call():
            response = call_operation(self.cluster.get_node("producer-0")["url"], name, **parameters)
            return response[0] != 503 and response

        return wait_until(f"producer-0 answers {name}", try_call)

    def test_lost_cursor_fails_with_a_height_from_which_nothing_is_skipped(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1, wallets=100)
        self.assert_payment_applies(self.cluster)
        self.back_up_holder("producer-0")
        for _ in range(4):
            self.assert_payment_applies(self.cluster)
        page = self.call("getOutcomes")[1]
        statement_cursor = self.call("getStatement", id=1, limit=1)[1]["next_cursor"]
        self.cluster.stop()
        self.restore_holders()
        lock_height = int(self.recover_cluster()["generation"]["lock_height"])
        new_height = self.assert_payment_applies(self.cluster)["height"]

        for status, problem in (self.call("getOutcomes", cursor=page["next_cursor"]),
                                self.call("getOutcomes", cursor=page["resume_cursor"]),
                                self.call("getStatement", id=1, cursor=statement_cursor)):
            self.assertEqual((status, problem.get("last_common_height")), (400, lock_height), problem)
        resumed = self.call("getOutcomes", from_height=lock_height + 1)[1]
        self.assertEqual(resumed["outcomes"][-1]["height"], new_height)
        for name in ("next_cursor", "resume_cursor"):
            self.assertEqual(self.call("getOutcomes", cursor=resumed[name])[1]["outcomes"], [])

        # A second restore of the backup loses the generation of that cursor.
        self.cluster.stop()
        self.restore_holders()
        second_lock_height = int(self.recover_cluster()["generation"]["lock_height"])
        self.assertGreater(lock_height, 0)
        for name in ("next_cursor", "resume_cursor"):
            status, problem = self.call("getOutcomes", cursor=resumed[name])
            self.assertEqual((status, problem.get("last_common_height")), (400, min(lock_height, second_lock_height)))
