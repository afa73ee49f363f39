"""The HTTP API of a real cluster, against its OpenAPI description."""

import datetime
import json
import random
import signal
from collections import defaultdict

from api_client import (DOCUMENTED_RESPONSES, call_operation, exercised_responses, make_payment, make_transfer,
                        sign_transactions)
from harness import DEFAULT_BALANCE, LEGACY_CLUSTER, ClusterTestCase, Command, wait_until

# This cluster prunes nothing. test_retention.py requests a pruned header.
# It has no next release either. test_upgrade_faults.py gets those responses of startStandby.
UNREACHABLE_RESPONSES = {("getBlock", "410"), *(("startStandby", code) for code in ("200", "400", "403", "409"))}


def format_time(time_ms):
    time = datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=time_ms)
    return time.isoformat(timespec="milliseconds") + "Z"


def get_key(item):
    return item["sender"], item["nonce"]


class HttpApiTest(ClusterTestCase):
    """The steps share a cluster and their coverage, so they are one test."""

    shared_cluster_options = LEGACY_CLUSTER

    def call(self, name, body=None, expected_status=200, node="producer-0", **parameters):
        status, value = call_operation(self.cluster.get_node(node)["url"], name, body, **parameters)
        self.assertEqual(status, expected_status, value)
        return value

    def sign(self, *rows):
        return sign_transactions(self.cluster, rows)

    def submit_until_final(self, transactions, node="producer-0"):
        def try_batch():
            response = self.call("submitBatch", {"transactions": transactions}, node=node, wait="final")
            is_done = not any(row["resubmit"] or row["status"] == "pending" for row in response["results"])
            return is_done and response

        return wait_until("every row is final or refused", try_batch)

    def wait_for_height(self, height, node):
        wait_until(f"{node} has height {height}",
                   lambda: self.call("getStatus", node=node)["finalized_height"] >= height)

    def verify_receipt(self, receipt):
        path = self.get_path("receipt.json")
        path.write_text(json.dumps({"format_version": 1, **receipt}))
        verified = Command("receipt", "verify", path, "--json", genesis=self.cluster.genesis_file).wait_for_result()
        self.assertEqual((verified["status"], verified["ok"]), ("final", verified["outcome"] == "applied"))

    def read_stream(self, cursor, node, **parameters):
        outcomes = []
        while True:
            page = self.call("getOutcomes", node=node, cursor=cursor, **parameters)
            outcomes += page["outcomes"]
            cursor = page["next_cursor"]
            if int(cursor.partition("-")[0]) > page["finalized_height"]:
                return outcomes, cursor

    def read_statement(self, account_id, **parameters):
        """Alternates between two producers."""
        pages = [self.call("getStatement", id=account_id, **parameters)]
        self.wait_for_height(pages[0]["to_height"] + 1, "producer-1")
        while "next_cursor" in pages[-1]:
            pages.append(self.call("getStatement", node=f"producer-{len(pages) % 2}", id=account_id,
                                   cursor=pages[-1]["next_cursor"], **parameters))
        summaries = {(page["to_height"], int(page["opening_balance"]), int(page["closing_balance"])) for page in pages}
        self.assertEqual(len(summaries), 1)
        lines = [(*get_key(line["entry"]), int(line["change"]), int(line["balance"]))
                 for page in pages for line in page["entries"]]
        return *summaries.pop()[1:], lines

    def test_every_documented_response(self):
        for index in range(4):
            self.cluster.wait_until_ready(f"producer-{index}")
        self.check_statements_against_replay()
        self.check_single_submissions()
        self.check_batch_rows()
        self.check_statuses()
        self.check_payments()
        self.check_headers()
        self.check_bad_requests()
        self.check_node_endpoints()
        self.check_http_benchmark()
        self.check_stream_across_kill()
        self.check_producer_that_is_not_ready()
        self.assertEqual(DOCUMENTED_RESPONSES - UNREACHABLE_RESPONSES - exercised_responses, set())

    def check_statements_against_replay(self):
        generator = random.Random(1)
        nonces = defaultdict(int)
        ledger = []
        for _ in range(4):
            rows = []
            for index in range(150):
                sender = 0 if index % 2 == 0 else generator.randrange(10)
                recipient = generator.choice([*range(10), 4000])
                operation = make_transfer(recipient, generator.randint(1, DEFAULT_BALANCE // 3))
                if index % 70 == 0:
                    operation = {"kind": "open_account", "owner_key": self.sign((1, 0, operation))[0]["public_key"],
                                 "currency": "USD"}
                rows.append((sender, nonces[sender], operation))
                nonces[sender] += 1
            transactions = self.sign(*rows)
            response = self.submit_until_final(transactions)
            for transaction, row in zip(transactions, response["results"]):
                ledger.append((row["height"], response["proofs"][row["proof_index"]]["indexes"][row["record_index"]],
                               transaction))
        ledger.sort(key=lambda item: item[:2])

        # Only the order comes from the receipts.
        balances = dict.fromkeys(range(100), DEFAULT_BALANCE)
        lines = defaultdict(list)
        for height, _, transaction in ledger:
            operation = transaction["operation"]
            changes = defaultdict(int, {transaction["sender"]: 0})
            if operation["kind"] == "open_account":
                changes[len(balances)] = 0
                balances[len(balances)] = 0
            elif operation["recipient"] in balances and int(operation["amount"]) <= balances[transaction["sender"]]:
                changes[transaction["sender"]] -= int(operation["amount"])
                changes[operation["recipient"]] += int(operation["amount"])
            for account_id, change in changes.items():
                balances[account_id] += change
                lines[account_id].append((height, (*get_key(transaction), change, balances[account_id])))

        first_height, last_height = ledger[150][0], ledger[449][0]
        self.wait_for_height(last_height + 1, "producer-0")
        times = [format_time(self.call("getBlock", height=height)["timestamp_ms"])
                 for height in (first_height, last_height + 1)]
        for account_id in (0, 3, 50, 104):
            initial_balance = DEFAULT_BALANCE if account_id < 100 else 0
            self.assertEqual(self.read_statement(account_id, limit=37),
                             (initial_balance, balances[account_id], [line for _, line in lines[account_id]]))
            opening, closing = (initial_balance + sum(line[2] for height, line in lines[account_id] if height < end)
                                for end in (first_height, last_height + 1))
            expected = opening, closing, [line for height, line in lines[account_id]
                                          if first_height <= height <= last_height]
            self.assertEqual(self.read_statement(account_id, from_height=first_height, to_height=last_height), expected)
            self.assertEqual(self.read_statement(account_id, from_time=times[0], to_time=times[1]), expected)
            self.assertEqual(self.call("getAccount", id=account_id)["final"]["balance"], str(balances[account_id]))
            outcomes, _ = self.read_stream("1-0", "producer-0", account=account_id)
            self.assertEqual(list(map(get_key, outcomes)), [line[:2] for _, line in lines[account_id]])
            page = self.call("getOutcomes", account=account_id, limit=5, receipts=True)
            self.call("getOutcomes", account=account_id, cursor=page["resume_cursor"])
            self.call("getOutcomes", expected_status=404, account=account_id, cursor=f"{2**40}-0-{0:016x}")
            receipts = page["receipts"] if page["outcomes"] else {"results": []}
            self.assertEqual([receipts["proofs"][row["proof_index"]]["records"][row["record_index"]]["transaction_hash"]
                              for row in receipts["results"]],
                             [outcome["transaction_hash"] for outcome in page["outcomes"]])

        outcomes, offset = [], 0
        while offset is not None:
            page = self.call("getBlockOutcomes", height=first_height, offset=offset, limit=7)
            outcomes += page["outcomes"]
            offset = page.get("next_offset")
        self.assertEqual(list(map(get_key, outcomes)), [get_key(item[2]) for item in ledger if item[0] == first_height])

    def check_single_submissions(self):
        payment, other, expired = self.sign((20, 0, make_transfer(21, 5)), (20, 0, make_transfer(21, 6)),
                                            (20, 1, make_transfer(21, 5), 1))
        self.call("submitTransaction", payment, 202, timeout_ms=0)
        self.submit_until_final([payment])
        self.verify_receipt(self.call("submitTransaction", payment, wait="final")["receipt"])
        self.verify_receipt(self.call("submitTransaction", other, 409)["receipt"])
        self.assertEqual(self.call("submitTransaction", expired, 422)["code"], "expired")
        self.submit_until_final(self.sign(*((22, 2 * index + 1, make_transfer(21, 1)) for index in range(1025))))
        # Each cancellation takes 4 leaves of the nonce tree, so the last one fills it.
        cancellations = [(29, 2048 * index + 1, {"kind": "cancel_nonces", "last_nonce": str(2048 * index + 2046)})
                         for index in range(65536 // 4)]
        for offset in range(0, len(cancellations), 4096):
            self.submit_until_final(self.sign(*cancellations[offset:offset + 4096]))
        self.check_cancelled_nonces()
        excess = self.sign((29, 1 << 62, make_transfer(21, 1)))[0]
        self.assertEqual(self.call("submitTransaction", excess, 429)["code"], "nonce_ranges_full")

    def check_cancelled_nonces(self):
        keys = [{"sender": 29, "nonce": nonce} for nonce in ("1", "7")]
        rows = self.call("getTransactionStatuses", {"transactions": keys})["results"]
        rows += [self.call("getTransaction", **key) for key in keys]
        self.assertEqual([(row["status"], row["outcome"]) for row in rows], [("final", "cancelled")] * 4)

    def check_batch_rows(self):
        payment, signed_again, other, failing, fresh = self.sign(
            (20, 0, make_transfer(21, 5)), (20, 0, make_transfer(21, 5), 10**8), (20, 0, make_transfer(21, 7)),
            (23, 0, make_transfer(21, DEFAULT_BALANCE + 1)), (23, 1, make_transfer(21, 1)))
        rows = self.submit_until_final([payment, signed_again, other, failing, fresh, fresh, {**fresh, "nonce": "2"}])
        self.assertEqual([(row["status"], row.get("outcome", row.get("code")), row.get("transaction"))
                          for row in rows["results"]],
                         [("final", "applied", None), ("final", "applied", payment), ("conflict", None, payment),
                          ("final", "insufficient_funds", None), ("final", "applied", None), ("final", "applied", None),
                          ("refused", "signature_invalid", None)])
        self.assertEqual(self.call("submitBatch", {"transactions": []})["results"], [])

    def check_statuses(self):
        self.wait_for_height(self.call("getStatus")["finalized_height"], "producer-2")
        cases = [("final", False, {"nonce": "0", "expiry_height": "1", "operation": make_transfer(21, 5)}),
                 ("conflict", False, {"nonce": "0", "operation": make_transfer(21, 6)}),
                 ("expired", True, {"nonce": "1", "expiry_height": "1"}), ("unknown", True, {"nonce": "1"})]
        gap_rows = [{"sender": 22, "nonce": str(nonce)} for nonce in range(2048)]
        body = {"transactions": [{"sender": 20, **case[2]} for case in cases] + gap_rows}
        rows = self.call("getTransactionStatuses", body, node="producer-2")["results"]
        self.assertEqual([row["status"] for row in rows[len(cases):]], ["unknown", "final"] * 1024)
        for (status, resubmit, fields), row in zip(cases, rows):
            parameters = {**fields, **fields.get("operation", {})}
            single = self.call("getTransaction", node="producer-2", sender=20,
                               **{key: value for key, value in parameters.items() if key not in ("operation", "kind")})
            self.assertEqual({(item["status"], item["resubmit"]) for item in (row, single)}, {(status, resubmit)})
            if not resubmit:
                self.verify_receipt(single["receipt"])

    def check_payments(self):
        wallet = 60
        enable_ids_attempt = {"id": "00" * 24 + "01000000", "attempt": 0}
        self.submit_until_final(self.sign((wallet, enable_ids_attempt, {"kind": "enable_ids"})))
        key = "Rechnung 7/ä+1"
        payment_id = self.call("getPayment", account=wallet, key=key)["id"]
        failing, corrected = self.sign(*((wallet, {"id": payment_id, "attempt": attempt}, make_payment(21, amount))
                                         for attempt, amount in enumerate((DEFAULT_BALANCE + 1, 5))))
        self.assertEqual(self.call("submitTransaction", corrected, 422)["code"], "attempt_not_open")
        response = self.submit_until_final([failing])
        self.assertEqual(response["id_proofs"][response["results"][0]["id_proof_index"]]["proof"]["statuses"],
                         [{"id": payment_id, "attempt": 0, "state": "failed"}])
        self.submit_until_final([corrected])
        self.assertEqual(self.call("submitTransaction", failing, 409)["code"], "idempotency_conflict")
        single = self.call("getPayment", node="producer-2", account=wallet, key=key, proof=True)
        self.verify_receipt(single["receipt"])
        rows = self.call("getPaymentStatuses", {"payments": [{"account_id": wallet, "key": key}]})["results"]
        self.assertEqual({(row["id"], row["state"], row["attempt"]) for row in (single, *rows)},
                         {(payment_id, "applied", 1)})
        entry = self.call("getStatement", id=wallet, order="descending")["entries"][0]["entry"]
        self.assertEqual((entry["payment"], entry["postings"][0]["currency"]), (corrected["payment"], "USD"))
        self.call("getPayment", expected_status=404, account=4000, key=key)
        self.call("getPaymentStatuses", {"payments": [{"account_id": 4000, "key": key}]}, 404)
        self.call("getPaymentStatuses", {"payments": [{}] * 15001}, 413, is_valid=False)

    def check_headers(self):
        finality = self.call("getHeaders", from_height=1, to_height=3)
        self.assertEqual([header["height"] for header in finality["headers"][:3]], ["1", "2", "3"])
        self.call("getHeaders", expected_status=400, from_height=2, to_height=1)
        self.call("getHeaders", expected_status=404, from_height=10**9)
        self.call("getHeaders", expected_status=401, headers={"Authorization": "Bearer wrong"}, from_height=1)
        self.call("reportConflict", {"finality": finality}, 202)
        self.call("reportConflict", {}, 400, is_valid=False)
        self.call("reportConflict", {"finality": finality}, 401, headers={"Authorization": "Bearer wrong"})
        self.call("getRegistry", known_block="1-" + self.call("getBlock", height=1)["header_hash"][:16])
        self.assertEqual(self.call("getRegistry", expected_status=409, known_block="1-" + "0" * 16)["code"],
                         "chain_mismatch")

    def list_valid_requests(self):
        payment = self.sign((20, 0, make_transfer(21, 5)))[0]
        return {"submitTransaction": {"body": payment}, "submitBatch": {"body": {"transactions": [payment]}},
                "getTransactionStatuses": {"body": {"transactions": []}},
                "getTransaction": {"sender": 20, "nonce": "0"}, "getAccount": {"id": 1}, "getStatement": {"id": 1},
                "getOutcomes": {}, "getBlockOutcomes": {"height": 1}, "getPayment": {"account": 1, "key": "a"},
                "getPaymentStatuses": {"body": {"payments": [{"account_id": 1, "key": "a"}]}},
                "subscribeToOutcomes": {}}

    def check_bad_requests(self):
        for name, request in self.list_valid_requests().items():
            self.call(name, expected_status=400, is_valid=False, surplus=1, **request)
            self.call(name, expected_status=401, headers={"Authorization": "Bearer wrong"}, **request)
        for name in ("submitBatch", "getTransactionStatuses"):
            self.call(name, {"transactions": [{}] * 15001}, 413, is_valid=False)
            self.assertIn("transactions[0]", self.call(name, {"transactions": [{}]}, 400, is_valid=False)["detail"])
        self.call("getStatement", expected_status=400, id=1, from_time="2027-02-30")
        self.call("getStatement", expected_status=400, id=1, from_height=3, to_height=1)
        self.call("getStatement", expected_status=404, id=1, to_height=10**9)
        self.assertFalse(self.call("getStatement", id=50, to_time="2999-01-01")["closed"])
        self.call("getAccount", expected_status=404, id=4000)
        self.call("subscribeToOutcomes", expected_status=404, cursor=f"{10**9}-0-{'0' * 16}")
        self.assertTrue(json.loads(self.call("subscribeToOutcomes", from_height=1, receipts=True))["outcomes"])
        self.assertEqual(self.call("getRegistry")["proof"]["registry"]["currencies"][0]["code"], "USD")
        self.call("getRegistry", expected_status=431, headers={"Padding": "x" * 9000})
        self.call("getBlockOutcomes", expected_status=404, height=10**9)
        self.call("getHandovers", expected_status=400, is_valid=False, first_epoch="x")
        self.call("getHandovers", expected_status=431, headers={"Padding": "x" * 9000})
        self.call("getBlock", expected_status=404, height=10**9)
        self.call("getBlock", expected_status=400, is_valid=False, height="x")

    def check_node_endpoints(self):
        self.call("getDiagnosis")
        self.call("readTrace", expected_status=400, is_valid=False, first_index="x")
        for name in ("getHealth", "getServingState", "getReadiness", "getMetrics", "listAbsentMembers", "getHandovers",
                     "listMembers", "getValidatorMetrics", "readTrace"):
            self.call(name)
        wait_until("all stake is online",
                   lambda: (status := self.call("getStatus"))["stake_online"] == status["stake_total"])

    def check_http_benchmark(self):
        report = self.cluster.run_command("bench", rate=100, seconds=1, wallets=10, protocol="http")
        self.assertEqual((report["finalized"], report["unresolved"]), (100, 0))

    def check_stream_across_kill(self):
        target = next(name for name in ("producer-2", "producer-3") if name != self.cluster.wait_for_leader())
        self.wait_for_height(self.call("getStatus")["finalized_height"], target)
        _, start = self.read_stream(f"{self.call('getStatus')['finalized_height'] + 1}-0", target)
        transactions = self.sign(*((30, nonce, make_transfer(31, 1)) for nonce in range(200)))
        self.submit_until_final(transactions[:100], node=target)
        page = self.call("getOutcomes", node=target, cursor=start, account=30, limit=33, timeout_ms=25000)
        self.cluster.kill_node(target)
        self.submit_until_final(transactions)
        outcomes, _ = self.read_stream(page["next_cursor"], "producer-0", limit=50)
        received = [get_key(outcome) for outcome in page["outcomes"] + outcomes if outcome["sender"] == 30]
        self.assertCountEqual(received, map(get_key, transactions))
        self.target = target

    def check_producer_that_is_not_ready(self):
        """A restarted producer cannot catch up while the validators are paused."""
        requests = self.list_valid_requests()
        validators = [node["name"] for node in self.cluster.list_nodes("validator")]
        for name in validators:
            self.cluster.send_signal(name, signal.SIGSTOP)
            self.addCleanup(self.cluster.send_signal, name, signal.SIGCONT)
        self.cluster.restart_node(self.target)

        def is_listening():
            try:
                return self.call("getHealth", node=self.target)
            except ConnectionError:
                return False

        wait_until("the producer listens", is_listening)
        row = self.call("submitBatch", node=self.target, **requests.pop("submitBatch"))["results"][0]
        self.assertEqual((row["status"], row["code"], row["resubmit"]), ("refused", "not_ready", True))
        for name, request in {**requests, "getServingState": {}, "getReadiness": {}, "getBlock": {"height": 1}}.items():
            self.assertEqual(self.call(name, expected_status=503, node=self.target, **request)["code"], "not_ready")
