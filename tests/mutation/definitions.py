"""The types and helpers with which the files of areas/ describe their mutations."""

from typing import NamedTuple


class Test(NamedTuple):
    program: str
    # SUITE.NAME, or for the program proofledger-simulate a range of seeds.
    name: str


class Mutation(NamedTuple):
    name: str
    path: str
    # Must occur exactly once in the file.
    original: str
    replacement: str
    tests: list[Test]


SEEDS = Test("proofledger-simulate", "1..24")
ADVERSARY = Test("simulation_tests", "ReactiveAdversaryTest.LeakedProvingKeyAndAllProducersCauseNoFork")


def make_scenario(name):
    return Test("simulation_tests", name)


def disable_check(name, path, call, tests):
    """Returns a mutation that ignores the Status that `call` returns."""
    return Mutation(name, path, f"PROOFLEDGER_RETURN_IF_ERROR({call});", f"std::ignore = {call};", tests)


def disable_condition(name, path, condition, tests):
    """Returns a mutation that makes `condition` false."""
    return Mutation(name, path, condition, f"(({condition}) && false)", tests)


def unbind_field(value, field, path, test):
    """Returns a mutation that clears `field` of the variable `value` before it is hashed."""
    call = f'hash_values(HashDomain("proofledger {value}"), {value})'
    replacement = f"[{value} = {value}]() mutable {{ {value}.{field} = {{}}; return {call}; }}()"
    return Mutation(f"{value}.{field}", path, call, replacement, [test])
