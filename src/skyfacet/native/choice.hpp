// Chooses among the versions of a module's loops, which version.cpp makes.
#pragma once

#include <pybind11/pybind11.h>

#include <string>
#include <utility>
#include <vector>

#include "versions.hpp"

namespace {

const Loops* loops = nullptr;  // the version in use

// The versions that this processor can run, by name, with the fastest last.
std::vector<std::pair<std::string, const Loops*>> usable() {
  std::vector<std::pair<std::string, const Loops*>> found{{"portable", &version<16>()}};
#if HAS_WIDE_VERSIONS
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return found;
  found.emplace_back("avx2", &version<32>());
  if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) found.emplace_back("avx512", &version<64>());
#endif
  return found;
}

// Takes the fastest version, and lets tests and benchmarks choose another.
void choose_loops(pybind11::module_& module) {
  loops = usable().back().second;
  module.def("instruction_sets", [] {
    pybind11::list names;
    for (const auto& option : usable()) names.append(option.first);
    return names;
  });
  module.def("use_instruction_set", [](const std::string& name) {
    for (const auto& option : usable())
      if (name == option.first) return void(loops = option.second);
    throw pybind11::value_error("this processor lacks that instruction set");
  });
}

}  // namespace
