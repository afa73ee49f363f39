"""An HTTP client that checks every request and response against docs/openapi.yaml, and records what it exercised."""

import http.client
import json
import subprocess
import urllib.parse
from pathlib import Path

import jsonschema
import yaml

from harness import BIN_DIRECTORY, TIMEOUT_SECONDS

DESCRIPTION = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
RESOLVER = jsonschema.RefResolver.from_schema(DESCRIPTION)
OPERATIONS = {operation["operationId"]: (method.upper(), path, operation)
              for path, methods in DESCRIPTION["paths"].items() for method, operation in methods.items()}
DOCUMENTED_RESPONSES = {(name, code) for name, (_, _, operation) in OPERATIONS.items()
                        for code in operation["responses"]}
exercised_responses = set()


def resolve_reference(item):
    return RESOLVER.resolve(item["$ref"])[1] if "$ref" in item else item


def validate_value(value, schema):
    jsonschema.Draft202012Validator(schema, resolver=RESOLVER).validate(value)


def validate_request(operation, parameters, body):
    declared = {item["name"]: item for item in map(resolve_reference, operation.get("parameters", []))}
    for name, value in parameters.items():
        validate_value(value, declared[name]["schema"])
    if "requestBody" in operation:
        validate_value(body, operation["requestBody"]["content"]["application/json"]["schema"])


def read_event(response):
    """Returns the fields of the next server-sent event, or none at the end of the stream."""
    event = {}
    while line := response.readline().decode().removesuffix("\n"):
        name, _, value = line.partition(": ")
        event[name] = value
    if "data" in event:
        schema_name = {"outcomes": "OutcomePage", "problem": "Problem"}[event["event"]]
        validate_value(json.loads(event["data"]), DESCRIPTION["components"]["schemas"][schema_name])
    return event


def call_operation(url, name, body=None, is_valid=True, headers=None, **parameters):
    """Returns the status code and the body, or a stream's first data. Without `is_valid`, the request is expected to
    violate the description."""
    method, path, operation = OPERATIONS[name]
    try:
        validate_request(operation, parameters, body)
    except (jsonschema.ValidationError, KeyError):
        if is_valid:
            raise
    else:
        assert is_valid, f"the description allows the request {name} with {parameters}"
    query = urllib.parse.urlencode({key: json.dumps(value) if isinstance(value, bool) else value
                                    for key, value in parameters.items() if f"{{{key}}}" not in path})
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=TIMEOUT_SECONDS)
    try:
        connection.request(method, path.format(**parameters) + (query and "?" + query),
                           None if body is None else json.dumps(body), headers or {})
        response = connection.getresponse()
        is_stream = response.getheader("Content-Type") == "text/event-stream"
        text = read_event(response)["data"] if is_stream else response.read().decode()
    finally:
        connection.close()

    code = str(response.status) if str(response.status) in operation["responses"] else "default"
    media_type = response.getheader("Content-Type").partition(";")[0]
    value = json.loads(text) if media_type.endswith("json") else text
    validate_value(value, resolve_reference(operation["responses"][code])["content"][media_type]["schema"])
    exercised_responses.add((name, code))
    return response.status, value


def make_transfer(recipient, amount):
    return {"kind": "transfer", "recipient": recipient, "amount": str(amount), "reference": "00" * 16}


def make_payment(recipient, amount):
    """Returns a transfer of format 2."""
    return {**make_transfer(recipient, amount), "currency": "USD"}


def sign_transactions(cluster, rows):
    """Each row is (sender, nonce or payment attempt, operation), with an optional expiry height."""
    unsigned = [{"sender": sender, "expiry_height": str(expiry[0] if expiry else 10**9),
                 **({"format": 2, "generation": "0", "payment": key} if isinstance(key, dict) else {"nonce": str(key)}),
                 "operation": operation, "public_key": "00" * 32, "signature": "00" * 64}
                for sender, key, operation, *expiry in rows]
    arguments = [BIN_DIRECTORY / "sign_transactions", cluster.fetch_node_status("producer-0")["chain_id"],
                 cluster.directory / "wallet-seed.key"]
    output = subprocess.run(arguments, input=json.dumps({"transactions": unsigned}), capture_output=True, text=True,
                            check=True).stdout
    return json.loads(output)["transactions"]
