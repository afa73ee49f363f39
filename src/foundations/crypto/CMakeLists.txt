add_module(crypto proofledger_base PkgConfig::sodium blake3 blst)
# Its results depend on exact rounding, also inside a project that builds with -ffast-math.
set_source_files_properties(simd/avx2.cpp PROPERTIES COMPILE_OPTIONS -fno-fast-math)
