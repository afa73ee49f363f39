"""Runs `wallet import`."""

from payout_case import write_rows


def write_payout_arguments(cluster, files):
    """`files` maps NUMBER or NUMBER@TIME of an old payout, or None, to its rows. Returns the options of the import."""
    arguments = []
    for number, rows in files.items():
        path = cluster.directory.parent / f"import-{number}.csv"
        write_rows(path, rows)
        arguments.append(f"{number}={path}" if number else path)
    return {"payout": arguments, "plain_ids": True}


def try_import(cluster, wallet, **options):
    return cluster.start_command("wallet", "import", wallet=wallet, **options).wait_for_result()


def import_wallet(cluster, wallet, **options):
    """Accepts the unmatched payments that a dry run lists."""
    digest = cluster.run_command("wallet", "import", wallet=wallet, dry_run=True, **options)["unmatched_digest"]
    return cluster.run_command("wallet", "import", wallet=wallet, accept_unmatched=digest, **options)
