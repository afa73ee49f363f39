# The parent directory adds this one once for each `backend`.
add_module_tests(field_${backend} proofledger_crypto OpenSSL::Crypto)
target_compile_definitions(field_${backend}_tests PRIVATE
  PROOFLEDGER_BACKEND=${backend} PROOFLEDGER_BACKEND_SOURCE="crypto/simd/${backend}.cpp")
