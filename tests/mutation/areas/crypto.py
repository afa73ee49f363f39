from definitions import Mutation, Test, disable_condition

BATCH_CHECK = "src/foundations/crypto/simd/batch_check.hpp"

MUTATIONS = [
    disable_condition("batch-torsion", BATCH_CHECK, "is_torsion_free[slot] == 0",
                      [Test("crypto_tests", "Ed25519Test.ListOfManyKeysAgreesOnEverySmallOrderComponent")]),
    disable_condition("batch-small-order", BATCH_CHECK, "is_rejected[slot] != 0",
                      [Test("crypto_tests", "Ed25519Test.ListOfManyKeysAgreesOnEverySmallOrderComponent")]),
    Mutation("batch-weights", BATCH_CHECK, "std::ranges::copy(weights[first + slot],", "std::ranges::copy(weights[0],",
             [Test("crypto_tests", "Ed25519Test.ErrorsThatCancelInAPlainSumAreFound")]),
]
