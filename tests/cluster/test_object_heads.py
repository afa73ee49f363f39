"""A download selects its branch among stores of which one is still being filled."""

from harness import wait_until
from object_store_case import ObjectStoreTestCase
from object_stores import ThrottlingProxy, write_stores_file

# A holder ships at most this many blocks before it writes a head.
STEP_BLOCK_COUNT = 64


class ObjectHeadTest(ObjectStoreTestCase):
    def test_incomplete_store_of_a_later_generation_hides_no_shipped_block(self):
        self.start_servers(2)
        new_store, old_store = self.servers
        write_stores_file(self.stores_file, [old_store])
        self.create_cluster(["producer-0"], set=["producer.idle_block_interval_ms=20", "producer.block_interval_ms=10"])
        self.cluster.start()
        wait_until("the chain exceeds one step",
                   lambda: self.get_number("producer-0", "finalized_height") > 2 * STEP_BLOCK_COUNT)
        height = self.assert_payment_applies(self.cluster)["height"]
        wait_until("the old store has the payment",
                   lambda: self.get_number("producer-0", "object_store_store1_shipped_height") >= height)
        old_store.kill()

        # This generation loses no block.
        self.cluster.run_command("cluster", "recover", allow_payments=True, declare_loss=True, placeholder_count=0)
        wait_until("the generation has started", lambda: self.get_number("producer-0", "generation"))
        proxy = ThrottlingProxy(new_store)
        self.addCleanup(proxy.close)
        proxy.is_throttled = lambda request_index: new_store.find_key(f"{self.key_root}heads/") is not None
        write_stores_file(self.stores_file, self.servers, endpoint=proxy.endpoint)
        self.cluster.restart_node("producer-0")
        wait_until("the new store has a head", lambda: new_store.find_key(f"{self.key_root}heads/"))
        self.cluster.stop()

        old_store.start()
        wait_until("the old store answers", old_store.has_bucket)
        write_stores_file(self.stores_file, self.servers)
        backup = self.download_backup()
        self.assertGreaterEqual(backup["final_height"], height, backup)
