"""Pays numbered keys with the SDK of any version. Every third has its own reference, and every 50th lacks funds."""

import atexit
import json
import subprocess
from pathlib import Path

SDK_DIRECTORY = Path(__file__).resolve().parents[2] / "sdk"
RECIPIENT = 197
BATCH_SIZE = 10
PROGRAM = f"""
const [module, directory, account, store, keyCount, ...urls] = process.argv.slice(1);
const {{ Client, FileStore, readDevelopmentKey }} = await import(module);
const client = await Client.fromGenesisFile(`${{directory}}/genesis.json`, {{ urls, timeoutMs: 280000 }});
const signer = await readDevelopmentKey(`${{directory}}/wallet-seed.key`, Number(account));
const options = store ? {{ store: new FileStore(store) }} : {{}};
const wallet = client.createWallet({{ account: Number(account), signer, ...options }});
const payKey = async (index) => {{
  const {{ outcome, receipt }} = await wallet.pay({{
    idempotencyKey: `invoice ${{index}}`,
    recipient: {RECIPIENT},
    amount: index % 50 === 7 ? "9000000.00" : "0.01",
    ...(index % 3 === 0 && {{ reference: `INV-${{index}}` }}),
  }});
  console.log(JSON.stringify({{ index, outcome, receipt }}));
}};
const batchSize = store ? {BATCH_SIZE} : 500;
for (let first = 0; first < keyCount; first += batchSize)
  await Promise.all(Array.from({{ length: Math.min(batchSize, keyCount - first) }}, (_, each) => payKey(first + each)));
process.exit(0);
"""


def count_funded_keys(key_count):
    return sum(index % 50 != 7 for index in range(key_count))


class SdkWorker:
    """With `store`, `sdk_directory` is that of a version before 0.3.0."""

    def __init__(self, cluster, account, key_count, sdk_directory=SDK_DIRECTORY, store=""):
        self.output_file = cluster.directory.parent / f"sdk-{account}-{'old' if store else 'new'}.jsonl"
        urls = [node["url"] for node in cluster.list_nodes("archive")]
        with open(self.output_file, "w") as output:
            self.process = subprocess.Popen(
                ["node", "--input-type=module", "--eval", PROGRAM, sdk_directory / "dist/src/index.js",
                 cluster.directory, str(account), store, str(key_count), *urls], stdout=output)
        atexit.register(self.process.kill)

    def read_results(self):
        """Returns the outcome and the receipt of each key, by index."""
        lines = self.output_file.read_text().split("\n")[:-1]
        return {result["index"]: result for result in map(json.loads, lines)}


def export_store(store, account, output_file):
    subprocess.run(["node", SDK_DIRECTORY / "store-export/dist/main.js", "--store", store, "--wallet", str(account),
                    "--output", output_file], check=True)
    return output_file
