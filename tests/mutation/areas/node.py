from definitions import Mutation, Test

MUTATIONS = [
    Mutation("node-output-overwrites-input", "src/light_node/node/output_paths.cpp",
             "!path.empty() && is_same_file(", "false && is_same_file(",
             [Test("node_tests", "OutputPathsTest.OutputThatNamesAnInputIsRefused")]),
]
