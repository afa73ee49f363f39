#!/usr/bin/env python3
"""Alternates plain transfers with a load of which a third are three-leg exchanges, and prints legs a second."""

import argparse
import json
import sys

from program import run_command, run_temporary_cluster

EXCHANGE_INTERVAL = 3
MIXED_LEGS_PER_TRANSACTION = (EXCHANGE_INTERVAL - 1 + 3) / EXCHANGE_INTERVAL


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `cluster up`.")
    parser.add_argument("--leg-rate", type=int, required=True, help="offered legs a second; above the capacity")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--wallets", type=int, default=1_000_000)
    options, cluster_arguments = parser.parse_known_args()

    loads: list[tuple[str, float, list[object]]] = [
        ("plain", 1, []), ("mixed", MIXED_LEGS_PER_TRANSACTION, ["--exchange-every", EXCHANGE_INTERVAL])]
    are_all_applied = True
    with run_temporary_cluster("--wallets", options.wallets, *cluster_arguments) as cluster:
        for name, leg_count, arguments in options.repeats * loads:
            report = run_command("bench", "--cluster", cluster, "--rate", round(options.leg_rate / leg_count),
                                 "--seconds", options.seconds, *arguments)
            are_all_applied &= report["outcomes"] == {"applied": report["submitted"]}
            print(json.dumps({"load": name, "legs_per_second": round(leg_count * report["finalized_per_second"]),
                              "p99_ms": report["latency_ms"]["p99"]}), flush=True)
        is_audit_ok = run_command("audit", "--cluster", cluster)["ok"]
    print(json.dumps({"all_applied": are_all_applied, "audit_ok": is_audit_ok}))
    sys.exit(0 if is_audit_ok and are_all_applied else 1)


if __name__ == "__main__":
    main()
