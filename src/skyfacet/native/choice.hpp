// Chooses among a module's versions of its loops. It is included after them, in their namespace.

// The versions that this processor can run, with the fastest last.
std::vector<const Loops*> usable() {
  std::vector<const Loops*> found{&portable::LOOPS};
#if defined(__x86_64__) && !defined(__clang__)
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return found;
  found.push_back(&avx2::LOOPS);
  if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl")) found.push_back(&avx512::LOOPS);
#endif
  return found;
}

const Loops* loops = nullptr;

void use_instruction_set(const std::string& name) {
  for (const Loops* option : usable())
    if (name == option->name) return void(loops = option);
  throw py::value_error("this processor lacks that instruction set");
}
