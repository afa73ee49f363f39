#!/usr/bin/env python3
"""Prints a topology file for numbered hosts that each run one role.

Host lists look like 0-3,13-16. The producer and prover lists are each cut into equal consecutive parts, one for each
failure domain. Consecutive producer indexes are in different domains, and each prover's home producer is in its own.
"""

import argparse
import json


def parse_host_numbers(text: str) -> list[int]:
    numbers: list[int] = []
    for part in text.split(","):
        first, _, last = part.partition("-")
        if int(first) > int(last or first):
            raise argparse.ArgumentTypeError(f"the range {part} is empty")
        numbers += range(int(first), int(last or first) + 1)
    return numbers


def interleave_domains(numbers: list[int], domain_count: int) -> list[tuple[int, int]]:
    """Returns (host number, failure domain) pairs, alternating between the domains."""
    domain_size = len(numbers) // domain_count
    return [
        (numbers[domain * domain_size + offset], domain)
        for offset in range(domain_size)
        for domain in range(domain_count)
    ]


def plan_hosts(options: argparse.Namespace) -> list[tuple[int, dict[str, int]]]:
    hosts = [
        (number, {"failure_domain": domain, f"{role}_count": 1})
        for role, numbers in (("producer", options.producer_hosts), ("prover", options.prover_hosts),
                              ("aggregator", options.aggregator_hosts))
        for number, domain in interleave_domains(numbers, options.failure_domains)
    ]
    quotient, remainder = divmod(options.validators, len(options.validator_hosts))
    return hosts + [
        (number, {"validator_count": quotient + (index < remainder)})
        for index, number in enumerate(options.validator_hosts)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--name", default="node{}", help="host name, with {} for its number (default: node{})")
    parser.add_argument("--address", help="likewise for the address (default: the name)")
    for role in ("producer", "prover", "validator"):
        parser.add_argument(f"--{role}-hosts", type=parse_host_numbers, required=True, metavar="LIST")
    parser.add_argument("--aggregator-hosts", type=parse_host_numbers, default=[], metavar="LIST")
    parser.add_argument("--validators", type=int, default=4000, help="in all (default: 4000)")
    parser.add_argument("--failure-domains", type=int, default=4, help="(default: 4)")
    parser.add_argument("--cores", type=int, default=8, help="of each host (default: 8)")
    options = parser.parse_args()
    domain_count = options.failure_domains
    server_lists = (options.producer_hosts, options.prover_hosts, options.aggregator_hosts)
    if domain_count < 1 or any(len(numbers) % domain_count for numbers in server_lists):
        parser.error(f"--failure-domains is {domain_count}, expected a divisor of the producer and prover host counts, "
                     "and of that of the aggregators")

    for number, role_keys in plan_hosts(options):
        keys = {
            "name": options.name.format(number),
            "address": (options.address or options.name).format(number),
            "core_count": options.cores,
            "public_http": True,
            **role_keys,
        }
        print("[[hosts]]", *(f"{key} = {json.dumps(value)}" for key, value in keys.items()), "", sep="\n")


if __name__ == "__main__":
    main()
