"""A restore loses an event that the receiver has stored, but whose response was lost."""

import json

from harness import run_command
from restore_case import RestoreTestCase
from test_webhooks import Receiver


class WebhookRestoreTest(RestoreTestCase):
    def deliver_events(self, receiver):
        return self.cluster.start_command(
            "webhook", "deliver", wallet=2, url=receiver.url, secret_file=self.get_path("secret"), attempts=1,
            state_directory=self.get_path("state"), until_current=True).wait_for_result()

    def test_restore_that_loses_an_unacknowledged_event_is_reported(self):
        self.cluster = self.workspace.start_cluster(validators=4, provers=1)
        run_command("webhook", "create-secret", self.get_path("secret"))
        receiver = Receiver(statuses=[None])
        self.addCleanup(receiver.stop)
        self.assertTrue(self.deliver_events(receiver)["ok"])
        self.cluster.transfer(3, 4, "1.00")
        self.back_up_holder("producer-0")
        self.assert_payment_applies(self.cluster, idempotency_key="invoice")
        self.assert_error(self.deliver_events(receiver), "delivery_failed")

        self.cluster.stop()
        self.restore_holders()
        self.recover_cluster()
        self.assert_payment_applies(self.cluster, idempotency_key="invoice")
        result = self.deliver_events(receiver)
        event_ids = {event["id"] for request in receiver.requests for event in json.loads(request["body"])["data"]}
        self.assertEqual((result.get("error", {}).get("code"), len(event_ids)), ("chain_mismatch", 1))
