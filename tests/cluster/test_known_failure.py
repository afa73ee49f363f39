"""The marker for the assertions of open bugs."""

import unittest

from known_failure import expect_known_failure


class KnownFailureTest(unittest.TestCase):
    def test_failed_assertion_passes(self):
        with expect_known_failure("an example"):
            self.assertEqual(1, 2)

    def test_assertion_that_holds_fails(self):
        with self.assertRaisesRegex(AssertionError, "the assertion holds"), expect_known_failure("an example"):
            self.assertEqual(1, 1)

    def test_other_errors_propagate(self):
        with self.assertRaises(KeyError), expect_known_failure("an example"):
            self.assertEqual({}["missing"], 1)
        with self.assertRaisesRegex(AssertionError, "a timeout"), expect_known_failure("an example"):
            raise AssertionError("a timeout in the harness")
