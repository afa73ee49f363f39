"""A small CMake project with this repository's layout, scripts and .clang-tidy."""

import shutil
import subprocess

from build_graph import ROOT_DIRECTORY

FILES = {
    "CMakeLists.txt": """
        cmake_minimum_required(VERSION 3.25)
        project(sample CXX)
        set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
        set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
        include_directories(src/group)
        add_compile_options("-DTEST(suite,name)=static_assert(1)")
        add_subdirectory(src/group/low)
        add_subdirectory(src/group/high)
        add_executable(low_tests tests/low_test.cpp)
        target_link_libraries(low_tests low)
        add_executable(high_tests tests/direct_test.cpp tests/indirect_test.cpp)
        target_link_libraries(high_tests high)""",
    "src/group/low/CMakeLists.txt": "add_library(low low.cpp)",
    "src/group/low/error_codes.txt": "corrupt",
    "src/group/low/low.hpp": """#pragma once
        namespace proofledger {
        struct ErrorCode {
          ErrorCode(const char* name);
          bool operator==(const ErrorCode& other) const;
        };
        }""",
    "src/group/low/low.cpp": '#include "low/low.hpp"',
    "src/group/high/CMakeLists.txt": "add_library(high high.cpp)\ntarget_link_libraries(high low)",
    "src/group/high/high.hpp": '#include "low/low.hpp"',
    "src/group/high/high.cpp": '#include "high/high.hpp"',
    "tests/low_test.cpp": "TEST(LowTest, Works);",
    "tests/direct_test.cpp": '#include "low/low.hpp"\nTEST(DirectTest, Works);',
    "tests/indirect_test.cpp": '#include "high/high.hpp"\nTEST(IndirectTest, Works);',
}


def create_project(directory):
    for name, text in FILES.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text + "\n")
    shutil.copytree(ROOT_DIRECTORY / "scripts", directory / "scripts")
    shutil.copy(ROOT_DIRECTORY / ".clang-tidy", directory)
    subprocess.run(["cmake", "-G", "Ninja", "-B", "build"], cwd=directory, check=True, capture_output=True)
    return directory
