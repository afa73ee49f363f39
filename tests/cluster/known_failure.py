"""Marks the assertion of an open bug as expected to fail. See docs/internals/testing.md."""

import contextlib
import sys
import traceback


@contextlib.contextmanager
def expect_known_failure(bug):
    """Passes only if an assert method of unittest.TestCase fails in the block. `bug` describes the open bug."""
    try:
        yield
    except AssertionError as error:
        # The harness raises AssertionError too, for a timeout or an unexpected exit code.
        *_, (raising_frame, _) = traceback.walk_tb(error.__traceback__)
        if raising_frame.f_globals["__name__"] != "unittest.case":
            raise
        print(f"expected failure: {bug}: {str(error)[:300]}", file=sys.stderr)
    else:
        raise AssertionError(f"the assertion holds; if this bug is fixed, remove expect_known_failure: {bug}")
