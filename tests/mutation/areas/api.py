from definitions import Mutation, Test

MUTATIONS = [
    Mutation("stream-cursor-ignores-its-block", "src/full_node/http_api/stream_cursor.cpp",
             "*prefix == cursor.hash_prefix", "true",
             [Test("ingress_tests", "HttpApiTest.StreamRefusesTheCursorOfAnotherChain")]),
]
