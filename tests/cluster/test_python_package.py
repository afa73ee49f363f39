"""Uses the Python package, installed from its wheel, against a cluster."""

import importlib
import itertools
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

from harness import TIMEOUT_SECONDS, wait_until
from payout_case import PayoutTestCase, Row, format_amount, issue_token, make_rows, pause_finality
from python_package import install_wheel

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"


class PythonPackageTest(PayoutTestCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.package_directory = install_wheel(cls.workspace.directory / "environment")
        sys.path.insert(0, str(cls.package_directory))
        cls.package = importlib.import_module("proofledger")
        cls.client = cls.package.Client(cls.cluster.genesis_file)

    def load_wallet(self, client=None):
        return (client or self.client).load_wallet(self.sender,
                                                   wallet_seed_file=self.cluster.directory / "wallet-seed.key")

    def assert_raises_code(self, code, function, *arguments, **options):
        with self.assertRaises(self.package.LedgerError) as context:
            function(*arguments, **options)
        self.assertEqual(context.exception.code, code, context.exception)

    def test_key_pays_once_and_its_receipt_verifies_offline(self):
        wallet = self.load_wallet()
        self.assertEqual(wallet.look_up_payment("a-1").status, "unused")
        result = wallet.send_payment("a-1", "pl-0000000002-0055", Decimal("12.500"), "Müller")
        self.assertEqual((result.status, result.is_repeat, result.outcome.reference), ("applied", False, "Müller"))
        self.assertEqual(result.outcome.postings, [self.package.Posting(1250, self.sender, 2, "USD", Decimal("12.5"))])
        self.assertEqual(result.outcome.payment_id, wallet.derive_payment_id("a-1"))
        self.assertTrue(wallet.send_payment("a-1", 2, "12.50", "Müller").is_repeat)
        self.assertEqual(wallet.send_payment("a-1", 2, "12.51", "Müller").status, "conflict")
        self.assertEqual(wallet.look_up_payment("a-1").outcome, result.outcome)
        self.assertTrue(self.run_payout([Row("a-1", 2, 1250, "Müller")], resume=True)["is_already_paid"])
        self.assertEqual(wallet.prove_balance().total, Decimal("999987.50"))

        receipt = result.outcome.format_receipt()
        self.assertEqual(self.package.verify_receipt(receipt, self.cluster.genesis_file), result.outcome)
        self.get_path("receipt.json").write_text(receipt)
        self.assertEqual(self.cluster.verify_receipt(self.get_path("receipt.json"))["outcome"], "applied")
        self.assertIn('"1250"', receipt)
        self.assert_raises_code("receipt_transaction_mismatch", self.package.verify_receipt,
                                receipt.replace('"1250"', '"9250"'), self.cluster.genesis_file)
        self.assert_raises_code("json_invalid", self.package.verify_receipt, "{", self.cluster.genesis_file)

    def test_invalid_payment_prevents_the_whole_list(self):
        wallet = self.load_wallet()
        valid = [self.package.Payment(row.key, row.recipient, "1") for row in make_rows(5000)]
        for code, fields in [("amount_invalid", ("a", 2, Decimal("0.001"))), ("amount_invalid", ("a", 2, "0")),
                             ("amount_invalid", ("a", 2, Decimal("NaN"))), ("amount_invalid", ("a", 2, "-1")),
                             ("address_invalid", ("a", "pl-0000000003-0055", "1")),
                             ("address_invalid", ("a", True, "1")), ("address_invalid", ("a", 2**32 + 2, "1")),
                             ("idempotency_key_invalid", ("", 2, "1")), ("reference_invalid", ("a", 2, "1", "\0"))]:
            self.assert_raises_code(code, wallet.send_payments, [*valid, self.package.Payment(*fields)])
        for amount in [0.1, 5]:
            self.assertRaises(TypeError, wallet.send_payment, "a", 2, amount)
        self.assert_raises_code("read_only", self.client.load_wallet(self.sender).send_payment, "a", 2, "1")
        self.assert_raises_code("wrong_key", self.client.load_wallet, 2,
                                key_file=self.cluster.directory / "wallet-seed.key")
        self.assert_raises_code("token_file_invalid", self.package.Client, self.cluster.genesis_file,
                                token_file=self.cluster.directory / "wallet-seed.key")
        self.assert_paid_exactly([])

    def test_failure_and_timeout_are_results(self):
        token_file = issue_token(self.cluster, "python")
        wallet = self.load_wallet(self.package.Client(self.cluster.genesis_file, token_file=token_file,
                                                      timeout_seconds=3))
        with pause_finality(self.cluster):
            result = wallet.send_payment("a-1", 2, "1")
        self.assertEqual((result.status, result.outcome), ("unknown", None))
        self.assertIsInstance(result.error, self.package.LedgerError)
        self.assertTrue(result.error.is_transient, result.error)
        wallet = self.load_wallet()
        self.assertEqual(wallet.send_payment("a-1", 2, "1").status, "applied")
        with self.freeze_wallet(3):
            result = wallet.send_payment("a-2", 3, "2")
        self.assertEqual((result.status, result.outcome.outcome, result.outcome.postings),
                         ("failed", "recipient_frozen", []))
        self.assertEqual(wallet.send_payment("a-2", 3, "2", retry_failed=True).attempt, 1)
        self.assert_paid_exactly([Row("", 2, 100), Row("", 3, 200)])

    def test_stream_follows_concurrent_payments_and_resumes_anywhere(self):
        rows = make_rows(9000)
        wallet = self.load_wallet()
        payments = [self.package.Payment(row.key, row.recipient, format_amount(row.amount)) for row in rows]
        with ThreadPoolExecutor() as executor:
            calls = [executor.submit(wallet.send_payments, payments) for _ in range(2)]
            outcomes = list(itertools.islice(self.client.stream_outcomes(wallet.address), len(rows)))
        for call in calls:
            self.assertEqual([result.outcome.payment_id for result in call.result()],
                             [wallet.derive_payment_id(row.key) for row in rows])
        self.assertCountEqual([outcome.id for outcome in outcomes], [result.outcome.id for result in calls[0].result()])
        self.assertEqual(outcomes[-1].balance, wallet.prove_balance().total)
        self.assert_paid_exactly(rows)

        for index in [0, 4321, len(rows) - 1]:
            stream = self.client.stream_outcomes(self.sender, cursor=outcomes[index].cursor, follow=False)
            self.assertEqual(list(stream), outcomes[index + 1:])
        wallet.send_payment("last", 2, "1")
        self.assertEqual([outcome.change for outcome in
                          self.client.stream_outcomes(self.sender, cursor=stream.cursor, follow=False)], [-1])
        whole_ledger = self.client.stream_outcomes(cursor=outcomes[4321].cursor, follow=False)
        self.assertEqual([outcome.id for outcome in whole_ledger][:-1], [outcome.id for outcome in outcomes[4322:]])
        self.assert_raises_code("cursor_invalid", self.client.stream_outcomes, cursor="1-0")
        self.assert_raises_code("chain_mismatch", self.client.stream_outcomes, cursor="999999.1.0." + 64 * "0")

    def pay_for_outcome_ids(self, count):
        results = self.load_wallet().send_payments([(row.key, row.recipient, "1", "") for row in make_rows(count)])
        return [result.outcome.id for result in results]

    def test_example_reconciles_a_payment_to_oneself_and_the_balances_of_a_period_without_entries(self):
        wallet, path = self.load_wallet(), self.get_path("statement.xml")

        def count_differences(balance=None, **bounds):
            """With `balance`, the statement gets another in its place."""
            self.cluster.run_command("wallet", "statement", wallet=self.sender, camt=path, **bounds)
            if balance is not None:
                path.write_text(path.read_text().replace(f">{balance}<", f">{balance + 1}<"))
            process = subprocess.run([self.get_path("environment/bin/python"), EXAMPLES_DIRECTORY / "reconcile.py",
                                      self.cluster.genesis_file, path],
                                     check=False, timeout=TIMEOUT_SECONDS, stdout=subprocess.PIPE, text=True)
            return int(process.stdout.rpartition("difference_count: ")[2])

        initial = wallet.prove_balance()
        wallet.send_payment("own", self.sender, "1.00")
        first_height = wallet.send_payment("other", 2, "2.00").outcome.height + 1
        wait_until("a later block is final", lambda: wallet.prove_balance().height >= first_height)
        self.assertEqual(count_differences(), 0)
        before = {"from": initial.height, "through": initial.height}
        for bounds, balance in (before, initial.total), ({"from": first_height}, initial.total - 2):
            with self.subTest(bounds=bounds):
                self.assertEqual((count_differences(**bounds), count_differences(balance, **bounds)), (0, 1))

    def run_program(self, program):
        return subprocess.run([self.get_path("environment/bin/python"), "-c", program, self.cluster.genesis_file,
                               self.cluster.directory / "wallet-seed.key", str(self.sender)],
                              check=True, timeout=TIMEOUT_SECONDS, stdout=subprocess.PIPE, text=True).stdout

    def test_stream_skips_nothing_if_a_signal_handler_raises_inside_it(self):
        expected_ids = self.pay_for_outcome_ids(3000)
        stream = self.client.stream_outcomes(self.sender, follow=False)
        package_path = str(self.package_directory)
        ids, cursors = [], []

        def raise_inside_the_package(_, frame):
            if frame.f_code.co_filename.startswith(package_path) and frame.f_code.co_name != "cursor":
                raise TimeoutError

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, raise_inside_the_package))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        while True:
            try:
                for outcome in stream:
                    ids.append(outcome.id)
                break
            except TimeoutError:
                cursors.append((stream.cursor, len(ids)))
                # The interval grows, so the stream progresses on a machine of any speed.
                signal.setitimer(signal.ITIMER_REAL, 0.001 * len(cursors), 0.001 * len(cursors))
        signal.setitimer(signal.ITIMER_REAL, 0)
        self.assertCountEqual(ids, expected_ids)
        for cursor, count in cursors[0], cursors[-1]:
            resumed = self.client.stream_outcomes(self.sender, cursor=cursor, follow=False)
            self.assertEqual([outcome.id for outcome in resumed], ids[count:])

    def test_threads_that_share_a_stream_get_each_outcome_once(self):
        expected_ids = self.pay_for_outcome_ids(5000)
        stream = self.client.stream_outcomes(self.sender, follow=False)
        with ThreadPoolExecutor(4) as executor:
            shares = executor.map(lambda _: [outcome.id for outcome in stream], range(4))
        self.assertCountEqual(itertools.chain(*shares), expected_ids)

    def test_signal_ends_a_call_and_the_program_during_an_outage(self):
        program = """if True:
            import proofledger, signal, sys
            client = proofledger.Client(sys.argv[1], timeout_seconds=86400)
            wallet = client.load_wallet(int(sys.argv[3]), wallet_seed_file=sys.argv[2])
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            for count in 1, 5000:
                payments = [(f"key-{index}", 2, "1", "") for index in range(count)]
                try:
                    signal.alarm(1)
                    wallet.send_payments(payments)
                except KeyboardInterrupt:
                    print("interrupted")"""
        with pause_finality(self.cluster):
            self.assertEqual(self.run_program(program).split(), 2 * ["interrupted"])
        results = self.load_wallet().send_payments([(f"key-{index}", 2, "1", "") for index in range(5000)])
        self.assertEqual({result.status for result in results}, {"applied"})
        self.assert_paid_exactly(5000 * [Row("", 2, 100)])

    def test_forked_process_pays_with_its_own_client_and_is_refused_the_inherited_one(self):
        program = """if True:
            import os, proofledger, signal, sys
            def connect():
                client = proofledger.Client(sys.argv[1])
                return client.load_wallet(int(sys.argv[3]), wallet_seed_file=sys.argv[2]), client.stream_outcomes()
            wallet, stream = connect()
            if os.fork() == 0:
                signal.alarm(%d)
                for call in wallet.prove_balance, stream.__next__, lambda: wallet.send_payment("a", 2, "1"):
                    try:
                        call()
                    except RuntimeError:
                        print("refused")
                wallet, stream = connect()
                print(wallet.send_payment("child", 2, "1").status)
                sys.exit()
            print(os.wait()[1], wallet.send_payment("parent", 2, "1").status)""" % TIMEOUT_SECONDS
        self.assertEqual(self.run_program(program).split(), [*3 * ["refused"], "applied", "0", "applied"])

    def test_program_exits_while_daemon_threads_wait(self):
        program = """if True:
            import proofledger, sys, threading, time
            wallet = proofledger.Client(sys.argv[1]).load_wallet(1)
            def read_for_ever():
                while True:
                    wallet.prove_balance()
            for _ in range(4):
                threading.Thread(target=read_for_ever, daemon=True).start()
            time.sleep(0.2)"""
        for _ in range(3):
            self.run_program(program)

    def test_no_native_thread_runs_while_the_program_destroys_its_static_objects(self):
        # exit() calls the first handler last. It counts the threads, and retries because /proc can list a joined one.
        program = """if True:
            import ctypes, sys
            libc = ctypes.CDLL(None)
            script = (b"count_threads() { ls /proc/$PPID/task | wc -l; }; for _ in $(seq 200); do "
                      b"[ $(count_threads) = 1 ] && break; sleep 0.1; done; echo threads $(count_threads)")
            libc.strdup.restype = ctypes.c_void_p
            libc.__cxa_atexit(libc.system, ctypes.c_void_p(libc.strdup(script)), None)
            import proofledger
            client = proofledger.Client(sys.argv[1], timeout_seconds=86400)
            wallet = client.load_wallet(int(sys.argv[3]), wallet_seed_file=sys.argv[2])
            # Like a daemon thread's reference, this keeps the client beyond the interpreter's finalization.
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(client))
            payments = [(f"key-{index}", 2, "1", "") for index in range(5000)]
            def exit_after_the_start(frame, event, function):
                if event == "c_call" and function.__name__ == "wait_for_result":
                    sys.exit()
            sys.setprofile(exit_after_the_start)
            wallet.send_payments(payments)
            sys.exit("the call was not interrupted")"""
        with pause_finality(self.cluster):
            self.assertEqual(self.run_program(program), "threads 1\n")
        self.assertEqual(self.run_program(program), "threads 1\n")
        self.load_wallet().send_payments([(f"key-{index}", 2, "1", "") for index in range(5000)])
        self.assert_paid_exactly(5000 * [Row("", 2, 100)])

    def test_stubs_match_the_module_and_reject_a_float(self):
        native = importlib.import_module("proofledger._native")
        stub = (self.package_directory / "proofledger/_native.pyi").read_text()
        for name, value in vars(native).items():
            for member in [name, *(vars(value) if isinstance(value, type) else [])]:
                if not name.startswith("_") and not member.startswith("_"):
                    self.assertRegex(stub, rf"(?m)^\s*(def |class )?{member}[(:]")
        program = self.get_path("program.py")
        program.write_text('import proofledger\nproofledger.Client("g").load_wallet(1).send_payment("a", 2, 0.1)\n')
        result = subprocess.run([sys.executable, "-m", "mypy", "--strict", "--cache-dir", os.devnull,
                                 "--python-executable", self.get_path("environment/bin/python"), program],
                                cwd=self.workspace.directory, capture_output=True, text=True)
        self.assertRegex(result.stdout, 'incompatible type "float".*\nFound 1 error')
